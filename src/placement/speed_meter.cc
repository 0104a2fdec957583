#include "placement/speed_meter.h"

#include <algorithm>
#include <cmath>

namespace gangway::placement {
namespace {

constexpr double kAveragedSeconds = 4;
constexpr double kMinObservedSeconds = 2;
// A host can be at its limit while its moves wait for this share of the time, since it works on
// other offers meanwhile. On separate machines such a host's moves waited for 20 to 55%, and the
// others' for over 90%.
constexpr double kWaitingAtTheLimit = 0.6;

}  // namespace

void SpeedMeter::observe(double seconds, double work, double waiting_share) {
  const double fade = std::exp(-seconds / kAveragedSeconds);
  observed_ += seconds;
  seconds_ = seconds_ * fade + seconds;
  work_ = work_ * fade + work;
  waited_ = waited_ * fade + seconds * waiting_share;
}

double SpeedMeter::bytes_per_second(double claimed) const {
  if (observed_ < kMinObservedSeconds) return 0;
  const double seen = std::max(work_ / seconds_, 1.0);
  return waited_ / seconds_ > kWaitingAtTheLimit ? std::max(seen, claimed) : seen;
}

}  // namespace gangway::placement
