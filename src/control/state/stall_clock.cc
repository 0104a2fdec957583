#include "control/state/stall_clock.h"

#include <algorithm>
#include <utility>

namespace gangway::control {
namespace {

constexpr Duration kWindDown = 6s;  // for which an aborted move's pages may still arrive

}  // namespace

void StallClock::tick(Time now, Moves moves) {
  (moves_ == Moves::kSome ? excused_ : wasted_) += now - ticked_at_;
  if (has_failed_) wasted_ += std::exchange(excused_, {});
  if (moves_ != Moves::kNone || moves != Moves::kNone) moved_at_ = now;
  ticked_at_ = now;
  moves_ = moves;
}

void StallClock::note_work(Time at) {
  at = std::min(at, ticked_at_);
  if (at <= worked_at_) return;
  if (std::exchange(has_failed_, false)) idle_ += at - worked_at_;
  worked_at_ = at;
  excused_ = std::min(excused_, ticked_at_ - worked_at_);
  // Work without a move saves or copies an image, and that lasts.
  if (worked_at_ <= moved_at_ + kWindDown) return;
  wasted_ = std::min(wasted_, ticked_at_ - worked_at_);
  idle_ = {};
}

Duration StallClock::stalled_for() const {
  return std::max(ticked_at_ - worked_at_, moves_ == Moves::kSome ? Duration() : wasted_);
}

bool StallClock::has_run_out() const {
  const Duration since_work = ticked_at_ - worked_at_;
  return (since_work >= kReport && idle_ + since_work >= kLimit) ||
         (moves_ == Moves::kNone && !allows_retries());
}

}  // namespace gangway::control
