#pragma once

#include "base/async.h"

namespace gangway::move {

// Lets one pause at a time read all of a guest's memory on this host. Such a read takes every core,
// so two at once would each take twice as long. Only the pauses' length depends on it. Loop only.
class ReadTurn {
 public:
  // The turn lasts while this is kept, but no longer than kLongest: its holder may have stalled.
  using Held = std::shared_ptr<Time>;
  static constexpr Duration kLongest = 5s;

  Held try_take() {
    if (const Held other = holder_.lock(); other && now() < *other) return nullptr;
    const Held held = std::make_shared<Time>(now() + kLongest);
    holder_ = held;
    return held;
  }

 private:
  std::weak_ptr<Time> holder_;
};

}  // namespace gangway::move
