// The record of which pages crossed the core, from which resends are counted. Three hosts keep it
// for each frame: the one that received the pages, its mirror, and the one that sent them.
#pragma once

#include <deque>

#include "base/async.h"
#include "proto/dedup.pb.h"
#include "vault/frame.h"

namespace gangway::dedup {

using SharedFingerprints = std::shared_ptr<const std::vector<page::Fingerprint>>;
inline SharedFingerprints share_fingerprints(std::vector<page::Fingerprint> fingerprints) {
  return std::make_shared<const std::vector<page::Fingerprint>>(std::move(fingerprints));
}

// The pages of one frame that came across the core.
struct CoreTransfer {
  uint64_t frame;  // the same in a log and its mirror
  vault::Origin origin;
  SharedFingerprints fingerprints;

  static uint64_t id_of(vault::LogId log, vault::Extent frame) { return log + frame.bits; }
};

// One host's record of one gang's transfers across the core into one rack.
class CoreTransferLog {
 public:
  static constexpr size_t kFramesInReply = 2048;

  void add(CoreTransfer core_transfer);
  uint64_t bytes() const { return bytes_; }  // of memory
  proto::CoreTransfers list(const proto::ListCoreTransfers& request) const;
  // Throws Error::kConflict if the frames were chosen from another record.
  Task<proto::CoreTransfers> list_part(const proto::ListPart& request) const;

 private:
  uint64_t id_ = random_id();
  std::deque<CoreTransfer> known_;
  uint64_t bytes_ = 0;
};

}  // namespace gangway::dedup
