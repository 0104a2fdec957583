#pragma once

#include "base/units.h"

namespace gangway::move {

// Divides the limit on one guest's pause (its downtime) among the steps of the pause. No other code
// divides that limit.
//
//   |- quiet stops -|  ...  |- final pages, and reading memory -|- handover -|- margin -|
//                           the guest pauses                    cancel       abort      limit
class DowntimeBudget {
 public:
  explicit DowntimeBudget(Duration limit) : limit_(limit) {}

  Duration limit() const { return limit_; }

  // A quiet stop is part of the pause that follows it.
  void charge_quiet_stop(Duration stop) { quiet_stops_ += stop; }
  Duration quiet_stops() const { return quiet_stops_; }
  // What the destination's hypervisor adds to the handover, as it loads and resumes the guest.
  void expect_start(Duration time) { starting_ = time; }
  // How long the handover is expected to take: mostly one transaction of the store.
  void expect_handover(Duration handover) { handover_ = handover; }
  bool handover_fits() const;
  void expect_devices(Duration devices) { devices_ = devices; }  // as in PauseForecast

  // The most that the final pages may be predicted to take. So may reading memory, beside them.
  Duration final_allowance() const;
  // For a pause that began then: when to cancel it if its root is not ready, and when to abort.
  Time cancel_at(Time paused_at) const;
  Time abort_at(Time paused_at) const;

  // A switchover was cancelled, so the next pause has the whole limit again.
  void after_cancellation(bool pages_were_late);

  // The lowest limit under which a pause is likely to get through a read of that predicted length.
  static Duration min_limit_for(Duration reading);
  // A limit that leaves enough room for a pause that is predicted to take this long.
  static Duration suggest_limit(Duration predicted);

 private:
  Duration available() const;
  Duration handover_reserve() const;

  const Duration limit_;
  Duration quiet_stops_{};
  Duration starting_{};
  Duration handover_{};
  Duration devices_{};
  double trust_ = 1;  // in the prediction of the final pages' time
};

}  // namespace gangway::move
