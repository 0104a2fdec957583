#pragma once

#include "base/units.h"

namespace gangway::control {

// Measures for how long a drain has made no progress. It does no I/O.
//
// Any work stops the clock, however slow it is. But the work of a move is lost if that move is
// aborted. So the time between moves is added up too, and only progress that lasts clears that sum.
// Otherwise attempts that keep failing would keep a drain open for ever.
class StallClock {
 public:
  explicit StallClock(Time now) : ticked_at_(now), worked_at_(now), moved_at_(now) {}

  void restart(Time now) { *this = StallClock(now); }  // after progress that lasts
  void tick(Time now, bool is_moving);                 // whether a move is open
  void note_work(Time at);                             // which may be told late
  Duration stalled_for() const;                        // as of the last tick

 private:
  Time ticked_at_;
  Time worked_at_;
  Time moved_at_;  // when a move was last open
  bool is_moving_ = false;
  Duration between_moves_{};
};

}  // namespace gangway::control
