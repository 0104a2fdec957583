#pragma once

#include "control/fleet/leader_case.h"
#include "control/state/stall_clock.h"

namespace gangway::control {

// Tells when work has been reported for too long without a result. Such reports come through the
// racks' leaders, so they must not shield those for ever. It does no I/O.
//
// The work may just be slow. So nothing gives up because of this clock, and each alarm doubles the
// wait for the next.
class OverdueClock {
 public:
  explicit OverdueClock(Time now) : since_(now) {}

  void restart(Time now) { *this = OverdueClock(now); }  // after a result
  // `bytes` is the memory of the guests that are being worked on, and `cap` is in bits a second.
  void tick(Time now, uint64_t bytes, uint64_t cap) {
    const double rate = std::clamp(cap / 8.0 * kLeastShareOfCap, 1.0, kSlowestBytesPerSecond);
    const double wait = patience_ * (to_seconds(StallClock::kLimit) + bytes / rate);
    if (to_seconds(now - since_) < (is_overdue_ ? to_seconds(kAlarmLasts) : wait)) return;
    if (is_overdue_) patience_ *= 2;
    is_overdue_ = !is_overdue_;
    since_ = now;
  }
  bool is_overdue() const { return is_overdue_; }

  static constexpr double kSlowestBytesPerSecond = 20e6;  // far below any disk, link or core

 private:
  static constexpr double kLeastShareOfCap = 0.25;
  static constexpr Duration kAlarmLasts = 2 * LeaderCase::kPatience;  // enough for one charge

  Time since_;
  double patience_ = 1;
  bool is_overdue_ = false;
};

}  // namespace gangway::control
