#pragma once

#include "dedup/core_transfer_log.h"
#include "rack/member.h"

namespace gangway::dedup {

// Records the pages that this host has sent, in memory, until a while after their gang has closed.
// It lives as long as the loop runs. Loop only.
class SentLog {
 public:
  explicit SentLog(rack::Member& member);

  // Returns the log in which a move records its transfers. Call it before the move sends a page.
  std::shared_ptr<CoreTransferLog> open_move(const proto::MoveOrder& order);
  // The same log, for chunks of local files. It does not vouch for the move's pages.
  std::shared_ptr<CoreTransferLog> open_files(const proto::MoveOrder& order);
  // For the pages of an off-rack replica, which have no move to report those that are lost.
  void note_replica_sent(const std::string& gang, const std::string& rack, size_t pages);
  void note_replica_arrived(const std::string& gang, const std::string& rack, CoreTransfer frame);
  uint64_t memory_of_stagings() const;  // of those that are open

 private:
  struct ToRack {
    std::shared_ptr<CoreTransferLog> core_transfers = std::make_shared<CoreTransferLog>();
    std::vector<uint64_t> moves;
    uint64_t replica_pages_in_flight = 0;
    Time last_open;
  };

  ToRack& open(const std::string& gang, const std::string& rack);
  Task<> forget_closed_gangs();

  rack::Member& member_;
  std::map<std::pair<std::string, std::string>, ToRack> sent_;  // by gang and rack
};

}  // namespace gangway::dedup
