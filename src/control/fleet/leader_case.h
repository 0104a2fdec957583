#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/units.h"

namespace gangway::control {

// Decides when one rack's leader is blamed for a stall, and which host that is. It does no I/O.
class LeaderCase {
 public:
  // An honest rack has replaced a dead leader twice over by then.
  static constexpr Duration kPatience = 12s;
  // Ordered moves stall for many other causes. This still lets two leaders go before the drain
  // gives up, in case the first was the wrong one.
  static constexpr Duration kPatienceWithOrders = 45s;

  struct Stall {
    Duration of_any_drain{};
    Duration of_own_orders{};  // of a drain that has ordered a move from or to this rack
    bool misses_hosts = false;
  };
  struct Charge {
    std::string host;
    bool needs_witness = false;  // it holds only if a missing host answers the coordinator
  };

  void note_leader(const std::string& host, int64_t term, Time now);
  std::optional<Charge> judge(const Stall& stall, Time now);
  // Whether the leader seems dead: it has hung up on the coordinator, or leaves a takeover notice
  // unanswered. `notice` is the revision of that, or 0. Call it at each step.
  bool has_lost_leader(bool is_reachable, int64_t notice, Time now);

 private:
  std::string most_elected() const;

  std::string leader_;
  int64_t term_ = 0;
  int64_t reached_term_ = 0;
  int64_t notice_ = 0;
  Time noticed_at_;
  std::deque<std::pair<Time, std::string>> elections_;  // within kPatience
  Time charged_at_ = Time::min();
  Time charged_with_orders_at_ = Time::min();
};

}  // namespace gangway::control
