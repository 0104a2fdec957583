#include "move/rehearsals.h"

#include <algorithm>

namespace gangway::move {
namespace {

constexpr double kSlowestSweepBytesPerSecond = 4e9;  // one core's
constexpr Duration kShortestRest = 300ms;
constexpr Duration kLongestRest = 700ms;
constexpr Duration kLongWait = 10s;  // then it settles for as calm a moment as it has seen
constexpr Duration kLongestWait = 30s;

}  // namespace

Rehearsals::Rehearsals(Duration max_pause, uint64_t memory_bytes, uint64_t seed)
    : max_pause_(max_pause),
      needed_(from_seconds(memory_bytes / kSlowestSweepBytesPerSecond) > max_pause / 3),
      random_(seed) {}

void Rehearsals::note(Duration pause, Time now) {
  if (!first_) first_ = now;
  best_ = std::min(best_, pause);
  const double share = std::min(0.85 + 0.03 * to_seconds(waited(now)), 1.0);
  const bool tired = waited(now) >= (pause <= best_ * 5 / 4 ? kLongWait : kLongestWait);
  if (pause <= max_pause_ * 3 / 5 || tired) {
    good_ += 2;
  } else if (to_seconds(pause) <= share * to_seconds(max_pause_)) {
    ++good_;
  } else {
    back_off(now);
  }
}

void Rehearsals::after_overrun(Time now) {
  if (!needed_) return;
  first_.reset();
  best_ = Duration::max();
  rest_ = kLongestRest;
  back_off(now);
}

void Rehearsals::back_off(Time now) {
  good_ = 0;
  rest_ = std::clamp(rest_ * 3 / 2, kShortestRest, kLongestRest);
  next_ = now + rest_ * (50 + static_cast<int>(random_() % 101)) / 100;
}

}  // namespace gangway::move
