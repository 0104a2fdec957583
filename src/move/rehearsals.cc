#include "move/rehearsals.h"

#include <algorithm>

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
  const double share = std::min(0.75 + 0.02 * to_seconds(waited), 0.9);
  const Duration allowed = from_seconds(share * to_seconds(max_pause_));
  if (pause <= max_pause_ / 3 || waited >= kLongestWait) {
    good_ += 2;
  } else if (pause <= allowed) {
    ++good_;
  } else {
    good_ = 0;
    next_ = now + std::min(2 * (pause - allowed), max_pause_);
  }
}

void Rehearsals::after_overrun() {
  first_.reset();
  good_ = 0;
}

}  // namespace gangway::move
