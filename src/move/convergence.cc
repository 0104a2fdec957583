#include "move/convergence.h"

#include <algorithm>
#include <utility>

namespace gangway::move {
namespace {

constexpr Duration kUnnoticed = 10ms;
constexpr size_t kHandful = 16;      // pages: one offer, whatever the cap
constexpr size_t kOneWindow = 1024;  // pages: about as many as travel together
constexpr double kMostSlowing = 0.99;

// Rivals come and go, so a guest is slowed only once it has got no nearer for a while.
constexpr int kPatientRounds = 3;
constexpr Duration kPatientTime = 2s;
constexpr Duration kLongestWaitForCalm = 10s;

}  // namespace

Convergence::Convergence(Duration max_pause, Duration sweep, Duration first_pass)
    : max_pause_(max_pause),
      sweep_(sweep),
      patience_(std::clamp(first_pass / 4, kPatientTime, kLongestWaitForCalm)),
      allowed_(std::max(max_pause * 2 / 5 - sweep / 8, max_pause / 4)) {}

Convergence::Step Convergence::after_round(const Round& round) {
  const auto [sent, took, left, written_per_second, left_at_cap, pause_is_possible] = round;
  estimate_ = from_seconds(to_seconds(took) * left / std::max(sent, kHandful));
  if (sent < kHandful && left > kHandful) return Step::kAgain;  // it says nothing of the speed
  // If so few pages take long, a host is busy. That is no time to pause, and no fault of the
  // guest's.
  const bool few = left <= kHandful || (left <= kOneWindow && left_at_cap <= allowed_ / 4);
  if (few && took > allowed_) {
    if (sent <= kOneWindow) waited_for_calm_ += took;
    return waited_for_calm_ < kLongestWaitForCalm ? Step::kAgain : Step::kPause;
  }
  if (left <= kHandful || estimate_ <= std::min(allowed_, std::max(kUnnoticed, sweep_ / 2))) {
    return Step::kPause;
  }
  if (left < fewest_left_ - fewest_left_ / 5) {
    fewest_left_ = left;
    idle_rounds_ = 0;
    idle_time_ = {};
    return Step::kAgain;
  }
  if (estimate_ <= allowed_ || few) return Step::kPause;

  ++idle_rounds_;
  idle_time_ += took;
  const double keeping_up = sent / to_seconds(took) / std::max(written_per_second, 1.0);
  const bool hopeless = keeping_up < 0.5;
  const bool near = estimate_ < max_pause_;
  // If the uplink is not what holds it up, other moves' work on the hosts may be, and will pass.
  const bool may_pass = !hopeless && left_at_cap < estimate_ / 2;
  const Duration patience = near ? kPatientTime / 2 : may_pass ? patience_ : kPatientTime;
  if (slowing_ == 0 && ((idle_rounds_ < kPatientRounds && !hopeless) || idle_time_ < patience)) {
    return Step::kAgain;
  }
  if (near && !pause_is_possible) return Step::kNearly;
  if (slowing_ >= kMostSlowing)
    return idle_rounds_ > 2 * kPatientRounds ? Step::kGiveUp : Step::kAgain;
  // Near the end one hard round costs the guest less than many gentle ones.
  const double to_fit = near ? 0.6 * to_seconds(allowed_) / to_seconds(estimate_) : 1;
  slowing_is_brief_ = near && (slowing_ == 0 || slowing_is_brief_);
  slowing_ = std::min(1 - (1 - slowing_) * std::min({0.7, 0.6 * keeping_up, to_fit}), kMostSlowing);
  idle_rounds_ = 0;
  return Step::kAgain;
}

void Convergence::after_overrun(bool pages_were_late) {
  if (pages_were_late) allowed_ = allowed_ * 2 / 3;
  waited_for_calm_ = {};
  ease_slowing();
}

void Convergence::ease_slowing() {
  slowing_ = std::exchange(slowing_is_brief_, false) ? 0 : std::max(0.0, 2 * slowing_ - 1);
}

}  // namespace gangway::move
