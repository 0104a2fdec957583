// A host's *core wait* is how long an ordinary thread that wakes there must wait for a core. With
// free cores it is about 100 us. journal/overload.md has the measurements.
#pragma once

#include "base/units.h"

namespace gangway {

// From 1 on the host is *starved*: such waits alone would fill a pause, or put its heartbeats at
// risk.
inline double starvation(Duration core_wait, Duration max_pause) {
  constexpr int kWakingsInPause = 60;
  return to_seconds(core_wait) / to_seconds(std::min<Duration>(max_pause / kWakingsInPause, 50ms));
}

}  // namespace gangway
