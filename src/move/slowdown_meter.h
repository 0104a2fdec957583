#pragma once

#include <vector>

#include "base/units.h"

namespace gangway::move {

// Finds the largest share of any five seconds for which a guest was throttled, and keeps that share
// under a limit. A state machine without I/O. See journal/max-slowdown.md.
class SlowdownMeter {
 public:
  static constexpr Duration kWindow = 5s;
  static constexpr double kNoLimit = 1;

  // The guest's last move, on any host, may have used up the whole limit just before `began`.
  explicit SlowdownMeter(double limit = kNoLimit, Time began = {});

  double steady_throttle() const { return steady_; }  // the hardest that may last for ever
  // When a throttle that begins at `from` must end, unless it is renewed. `from` if it may not
  // begin.
  Time may_last_until(Time from, double share) const;
  void note_throttle(Time from, double share, Time until = Time::max());  // or the next call

  double throttle_at(Time time) const;
  // These three are of the throttles that have ended.
  double worst() const;
  Duration time_throttled() const;
  Time last_end() const { return changes_.empty() ? Time() : changes_.back().at; }

 private:
  struct Change {
    Time at;
    double share;
  };
  double seconds_held(Time begin, Time end) const;

  double steady_;
  Time began_;
  std::vector<Change> changes_;
};

}  // namespace gangway::move
