#include "control/drain/stall_clock.h"

#include <algorithm>

namespace gangway::control {
namespace {

constexpr Duration kWindDown = 6s;  // for which an aborted move's pages may still arrive

}  // namespace

void StallClock::tick(Time now, bool is_moving) {
  if (!is_moving_) between_moves_ += now - ticked_at_;
  if (is_moving_ || is_moving) moved_at_ = now;
  ticked_at_ = now;
  is_moving_ = is_moving;
}

void StallClock::note_work(Time at) {
  worked_at_ = std::clamp(at, worked_at_, ticked_at_);
  // Work without a move saves or copies an image, and that lasts.
  if (worked_at_ > moved_at_ + kWindDown)
    between_moves_ = std::min(between_moves_, ticked_at_ - worked_at_);
}

Duration StallClock::stalled_for() const {
  return std::max(ticked_at_ - worked_at_, is_moving_ ? Duration() : between_moves_);
}

}  // namespace gangway::control
