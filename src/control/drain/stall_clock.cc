#include "control/drain/stall_clock.h"

#include <algorithm>

namespace gangway::control {
namespace {

constexpr Duration kWindDown = 6s;  // for which an aborted move's pages may still arrive

}  // namespace

void StallClock::tick(Time now, Moves moves) {
  if (moves_ != Moves::kSome) wasted_ += now - ticked_at_;
  if (moves_ != Moves::kNone || moves != Moves::kNone) moved_at_ = now;
  ticked_at_ = now;
  moves_ = moves;
}

void StallClock::note_work(Time at) {
  worked_at_ = std::clamp(at, worked_at_, ticked_at_);
  // Work without a move saves or copies an image, and that lasts.
  if (worked_at_ > moved_at_ + kWindDown) wasted_ = std::min(wasted_, ticked_at_ - worked_at_);
}

Duration StallClock::stalled_for() const {
  return std::max(ticked_at_ - worked_at_, moves_ == Moves::kSome ? Duration() : wasted_);
}

bool StallClock::has_run_out() const {
  return ticked_at_ - worked_at_ >= kLimit || (moves_ == Moves::kNone && !allows_retries());
}

}  // namespace gangway::control
