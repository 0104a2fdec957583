#pragma once

#include "rack/member.h"
#include "replication/keys_and_peers.h"

namespace gangway::replication {

// Lets one connection read the frames of one image, and no others of its log. The ledger is asked
// once: an image never changes, so a host that could read it then gains nothing by reading it
// later, and a repair that has begun goes on while the store is unreachable. Loop only.
class ReadPermit {
 public:
  // Null for the log's writer or mirror while the log grows, since that host has every frame.
  // Throws Error::kDenied unless the ledger names the peer as a holder, or as an owner who may
  // read, and Error::kUnknown if the ledger does not answer.
  static Task<std::shared_ptr<ReadPermit>> get(Vault& vault, rack::Member& member,
                                               net::Connection& reader,
                                               const proto::GetFrame& request);

  ReadPermit(Vault& vault, rack::Member& member, const proto::GetFrame& request);

  // Throws Error::kDenied unless the frame is the image's.
  Task<> require(Extent extent);
  // Whether the ledger has the reader restore the guest, or make a replica.
  bool is_for_recovery() const { return is_for_recovery_; }
  bool is_counted_as_whole() const;  // this host's own replica of the image
  // Empty unless an open drain has the reader copy the image from here.
  const proto::HostAssignments::OffRackCopy& off_rack_copy() const { return off_rack_copy_; }

 private:
  bool is_for(const std::string& gang, LogId log, uint64_t manifest) const;
  Task<> ask_ledger(const std::string& reader);
  Task<> find_frames(Extent wanted);

  Vault& vault_;
  rack::Member& member_;
  const proto::GetFrame first_request_;
  Semaphore working_;
  std::optional<proto::Image> image_;  // once the ledger has allowed it
  std::vector<proto::HostRecord> holders_;
  proto::HostAssignments::OffRackCopy off_rack_copy_;
  std::set<Extent> frames_;
  bool has_all_frames_ = false;
  bool is_for_recovery_ = false;
};

}  // namespace gangway::replication
