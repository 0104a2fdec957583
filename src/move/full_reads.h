#pragma once

#include <map>

#include "base/async.h"
#include "base/ids.h"

namespace gangway::move {

// What a host knows of its pauses that read all of a guest's memory. Only the length of pauses
// depends on it. Loop only.
class FullReads {
 public:
  // Such a read takes every core, so two at once would each take twice as long. A turn lasts while
  // it is kept, but no longer than kLongestTurn: its holder may have stalled.
  using Turn = std::shared_ptr<Time>;
  static constexpr Duration kLongestTurn = 5s;

  Turn try_take_turn() {
    check_on_loop();
    if (const Turn other = holder_.lock(); other && now() < *other) return nullptr;
    const Turn turn = std::make_shared<Time>(now() + kLongestTurn);
    holder_ = turn;
    return turn;
  }

  // A read that made a move give up. It is all zero for an instance that has had none of late.
  struct Slow {
    Duration took{};  // until it was cut short
    Duration limit{};
    Time at{};
  };
  Slow& last_slow(InstanceId instance) {
    std::erase_if(slow_, [](const auto& each) { return now() >= each.second.at + kRemembered; });
    return slow_[instance];
  }

 private:
  static constexpr Duration kRemembered = 1min;  // longer than a drain asks before it refuses

  std::weak_ptr<Time> holder_;
  std::map<InstanceId, Slow> slow_;
};

}  // namespace gangway::move
