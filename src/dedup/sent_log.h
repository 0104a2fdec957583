#pragma once

#include "dedup/core_transfer_log.h"
#include "rack/member.h"

namespace gangway::dedup {

// What this host has sent, kept in memory until a while after its gang has closed. It lives as long
// as the loop runs. Loop only.
class SentLog {
 public:
  explicit SentLog(rack::Member& member);

  // Where to note all that a move gets across, from before it sends its first page.
  std::shared_ptr<CoreTransferLog> open_move(const proto::MoveOrder& order);

 private:
  struct ToRack {
    std::shared_ptr<CoreTransferLog> crossings = std::make_shared<CoreTransferLog>();
    std::vector<uint64_t> moves;
    Time last_open;
  };

  Task<> forget_closed_gangs();

  rack::Member& member_;
  std::map<std::pair<std::string, std::string>, ToRack> sent_;  // by gang and rack
};

}  // namespace gangway::dedup
