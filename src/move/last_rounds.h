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

 private:
  static constexpr int kAtOnce = 2;  // one sends while the other's pause waits for libvirt

  int taken_ = 0;
  CondVar ended_;
};

}  // namespace gangway::move
