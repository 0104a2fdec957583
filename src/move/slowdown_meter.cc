#include "move/slowdown_meter.h"

#include <algorithm>

namespace gangway::move {
namespace {

constexpr Duration kWindow = 5s;

}  // namespace

void SlowdownMeter::note_throttle(Time from, double share) {
  if (changes_.empty() || changes_.back().share != share) changes_.push_back({from, share});
}

// The worst window begins or ends at a change.
double SlowdownMeter::worst() const {
  double worst = 0;
  for (const Change& change : changes_) {
    worst = std::max(
        {worst, share_of_window_from(change.at), share_of_window_from(change.at - kWindow)});
  }
  return worst;
}

double SlowdownMeter::share_of_window_from(Time begin) const {
  const auto in_window = [&](Time time) { return std::clamp(time, begin, begin + kWindow); };
  double held = 0;
  for (size_t i = 1; i < changes_.size(); ++i) {
    const Change& from = changes_[i - 1];
    held += from.share * to_seconds(in_window(changes_[i].at) - in_window(from.at));
  }
  return held / to_seconds(kWindow);
}

}  // namespace gangway::move
