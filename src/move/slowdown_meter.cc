#include "move/slowdown_meter.h"

#include <algorithm>

namespace gangway::move {
namespace {

// Of a limit. The rest is for the time that a host takes to stop and release a guest's processors.
constexpr double kUsable = 0.85;
constexpr Duration kLongestThrottle = 2s;  // without a renewal
constexpr Duration kStep = 20ms;

}  // namespace

SlowdownMeter::SlowdownMeter(double limit, Time began)
    : steady_(limit >= kNoLimit ? kNoLimit : kUsable * limit), began_(began) {}

Time SlowdownMeter::may_last_until(Time from, double share) const {
  if (steady_ == kNoLimit) return from + kLongestThrottle;
  constexpr double kRounding = 1e-9;
  const double most = steady_ * to_seconds(kWindow);
  const auto fits_window_until = [&](Time end) {
    const double earlier_move = std::clamp(to_seconds(began_ - (end - kWindow)), 0.0, most);
    return earlier_move + seconds_held(end - kWindow, from) + share * to_seconds(end - from) <=
           most + kRounding;
  };
  Time until = from;
  while (until < from + kLongestThrottle && fits_window_until(until + kStep)) until += kStep;
  return until;
}

void SlowdownMeter::note_throttle(Time from, double share, Time until) {
  while (!changes_.empty() && changes_.back().at >= from) changes_.pop_back();
  if (share != throttle_at(from)) changes_.push_back({from, share});
  if (share > 0 && until != Time::max()) changes_.push_back({until, 0});
}

double SlowdownMeter::throttle_at(Time time) const {
  const auto next = std::ranges::upper_bound(changes_, time, {}, &Change::at);
  return next == changes_.begin() ? 0 : std::prev(next)->share;
}

// The worst window begins or ends at a change.
double SlowdownMeter::worst() const {
  double worst = 0;
  for (const Change& change : changes_) {
    worst = std::max({worst, seconds_held(change.at, change.at + kWindow),
                      seconds_held(change.at - kWindow, change.at)});
  }
  return worst / to_seconds(kWindow);
}

Duration SlowdownMeter::time_throttled() const {
  Duration sum{};
  for (size_t i = 1; i < changes_.size(); ++i) {
    if (changes_[i - 1].share > 0) sum += changes_[i].at - changes_[i - 1].at;
  }
  return sum;
}

double SlowdownMeter::seconds_held(Time begin, Time end) const {
  double held = 0;
  for (auto next = std::ranges::upper_bound(changes_, begin, {}, &Change::at);
       next != changes_.end() && begin < end; begin = next++->at) {
    held += throttle_at(begin) * to_seconds(std::min(next->at, end) - begin);
  }
  return held;
}

}  // namespace gangway::move
