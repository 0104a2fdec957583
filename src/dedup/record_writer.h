#pragma once

#include "dedup/core_transfer_log.h"
#include "replication/writer.h"

namespace gangway::dedup {

// Writes down the core transfers whose pages are in no mirrored log, so that the count of resends
// outlasts this host. One frame of Kind::kRecord takes many, since each frame costs both hosts'
// loops a call. Loop only.
class RecordWriter : public std::enable_shared_from_this<RecordWriter> {
 public:
  explicit RecordWriter(std::shared_ptr<replication::Writer> writer) : writer_(std::move(writer)) {}

  void add(const CoreTransfer& transfer, replication::DurabilityCallbacks callbacks);
  void flush();  // happens soon by itself

  struct Record {
    std::vector<CoreTransfer> transfers;
    std::map<std::string, uint64_t> tenant_secrets;  // as in proto::CoreTransfers
  };
  // Throws Error::kCorrupt.
  static Record read(const vault::Frame::Contents& record);

 private:
  const std::shared_ptr<replication::Writer> writer_;
  proto::CoreTransfers waiting_;
  std::vector<replication::DurabilityCallbacks> callbacks_;
  Time next_record_at_{};
};

}  // namespace gangway::dedup
