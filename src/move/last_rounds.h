#pragma once

#include "base/async.h"

namespace gangway::move {

// Lets the moves of a busy host take turns at their last rounds. Each sends its guest's hot pages
// again and again, so together they can keep each other from ever fitting a pause. Loop only.
class LastRounds {
 public:
  using Turn = std::shared_ptr<void>;

  Task<Turn> take_turn(Time deadline) {  // null at the deadline
    if (!co_await ended_.until([this] { return taken_ < kAtOnce; }, deadline)) co_return nullptr;
    ++taken_;
    co_return Turn(this, [this](void*) {
      --taken_;
      ended_.notify();
    });
  }

  // On a host that lacks cores even that is too much. One move can have it to itself, and the
  // others then stand aside. That lasts while the result is kept, but no longer than kLongestAlone.
  using Alone = std::shared_ptr<Time>;
  Alone try_to_be_alone() {
    if (who_is_alone()) return nullptr;
    const Alone alone = std::make_shared<Time>(now() + kLongestAlone);
    alone_ = alone;
    return alone;
  }
  Alone who_is_alone() const {
    const Alone alone = alone_.lock();
    return alone && now() < *alone ? alone : nullptr;
  }

 private:
  static constexpr Duration kLongestAlone = 3s;  // for others' offers to end, some rounds, a pause
  static constexpr int kAtOnce = 2;  // one sends while the other's pause waits for libvirt

  int taken_ = 0;
  CondVar ended_;
  std::weak_ptr<Time> alone_;
};

}  // namespace gangway::move
