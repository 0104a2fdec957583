#pragma once

#include <vector>

#include "base/units.h"

namespace gangway::move {

// Finds the largest share of any five seconds for which a guest was throttled. A state machine
// without I/O.
class SlowdownMeter {
 public:
  void note_throttle(Time from, double share);  // until the next call
  double worst() const;                         // of the throttles that have ended

 private:
  struct Change {
    Time at;
    double share;
  };
  double share_of_window_from(Time begin) const;

  std::vector<Change> changes_;
};

}  // namespace gangway::move
