#pragma once

#include "control/drain/overdue_clock.h"
#include "control/staging/passes.h"

namespace gangway::control {

// Measures for how long a staging's passes have made no progress, by a drain's clocks. Any work in
// their racks counts, since a pass may be queued behind it. Loop only.
class PassWatchdog {
 public:
  explicit PassWatchdog(ClusterView& cluster) : cluster_(cluster) {}

  void restart();  // after a result
  // Restarts the clocks if these passes may be queued behind the other's, whose clocks then count.
  void allow_for(const PassWatchdog& other);
  void step(const proto::DrainRecord& staging, const Passes& passes);

  Duration stalled_for() const;  // as LeaderJudge is to see it
  const Names& working_racks() const { return work_.racks; }
  bool has_run_out() const { return unexcused() >= StallClock::kLimit; }

 private:
  Duration unexcused() const;
  void ask_hosts();

  ClusterView& cluster_;
  const std::shared_ptr<StallClock> stall_ = std::make_shared<StallClock>(now());
  OverdueClock results_{now()};
  Passes::Work work_;
  double seconds_left_ = 0;
  Time next_look_;
};

}  // namespace gangway::control
