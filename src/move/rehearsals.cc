#include "move/rehearsals.h"

#include <algorithm>
#include <utility>

namespace gangway::move {
namespace {

constexpr double kSlowestSweepBytesPerSecond = 4e9;  // one core's
constexpr Duration kLongestWait = 10s;

}  // namespace

Rehearsals::Rehearsals(Duration max_pause, uint64_t memory_bytes)
    : max_pause_(max_pause),
      needed_(from_seconds(memory_bytes / kSlowestSweepBytesPerSecond) > max_pause / 3) {}

void Rehearsals::note(Duration pause, Time now) {
  if (!first_) first_ = now;
  const Duration waited = now - *first_;
  const double share = std::min(0.8 + 0.03 * to_seconds(waited), 0.95);
  const Duration allowed =
      std::min(from_seconds(share * to_seconds(max_pause_)), misleading_ - misleading_ / 16);
  last_ = pause;
  if (pause <= max_pause_ / 3 || waited >= kLongestWait) {
    good_ += 2;
  } else if (pause <= allowed) {
    ++good_;
  } else {
    good_ = 0;
    next_ = now + std::min(2 * (pause - allowed), max_pause_);
  }
}

void Rehearsals::after_overrun(Time now) {
  if (!needed_) return;
  misleading_ = std::max(last_, max_pause_ * 3 / 4);
  next_ = now + std::exchange(rest_after_overrun_, 2 * rest_after_overrun_);
  first_.reset();
  good_ = 0;
}

}  // namespace gangway::move
