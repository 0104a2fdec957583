#include "control/plan/forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gangway::control {
namespace {

// The pace is an average over about this share of the drain so far.
constexpr double kRecentShare = 1.0 / 3;
// Below this pace the forecast stops growing with it, and grows with the length of the stall.
constexpr double kMinPace = 0.01;
constexpr size_t kMaxHistory = 128;  // it is part of the drain's record in the store

}  // namespace

void Forecast::observe(double planned_seconds_left, Time now) {
  const double done = std::exchange(planned_left_, planned_seconds_left) - planned_seconds_left;
  const std::optional<Time> last = std::exchange(last_, now);
  if (!last) return;
  const double took = to_seconds(now - *last);
  observed_ += took;
  stalled_ = done > 0 ? 0 : stalled_ + took;
  const double fade = std::exp(-took / (kTrustInPlanSeconds + kRecentShare * observed_));
  done_ = done_ * fade + std::max(done, 0.0);  // an abort adds work, but does not slow the rest
  took_ = took_ * fade + took;
}

// A drain that has stood still for some time is likely to do so for as long again.
double Forecast::seconds_left() const {
  return std::max(
      std::max(planned_left_ / std::max(done_ / took_, kMinPace), slowest_move_) + tail_, stalled_);
}

void Forecast::record(double elapsed_seconds) {
  if (!history_.empty() &&
      elapsed_seconds < history_.back().elapsed_seconds() + history_interval_) {
    return;
  }
  if (history_.size() == kMaxHistory) {
    for (size_t i = 1; i < kMaxHistory / 2; ++i) history_[i] = history_[2 * i];
    history_.resize(kMaxHistory / 2);
    history_interval_ *= 2;
  }
  api::Forecast& entry = history_.emplace_back();
  entry.set_elapsed_seconds(elapsed_seconds);
  entry.set_seconds_left(seconds_left());
}

}  // namespace gangway::control
