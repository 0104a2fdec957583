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
// A slow mirror, holder or leader holds a host back too, but is replaced within a few seconds.
constexpr double kMinHeldBackSeconds = 6;

}  // namespace

void SpeedMeter::observe(double seconds, double work, double waiting_share) {
  const double fade = std::exp(-seconds / kAveragedSeconds);
  observed_ += seconds;
  seconds_ = seconds_ * fade + seconds;
  work_ = work_ * fade + work;
  waited_ = waited_ * fade + seconds * waiting_share;
  held_back_ = waited_ > kWaitingAtTheLimit * seconds_ ? 0 : held_back_ + seconds;
}

double SpeedMeter::seen() const {
  return observed_ < kMinObservedSeconds ? 0 : std::max(work_ / seconds_, 1.0);
}

bool SpeedMeter::is_at_its_limit() const { return held_back_ >= kMinHeldBackSeconds; }

}  // namespace gangway::placement
