#include "move/convergence.h"

#include <algorithm>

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

Convergence::Step Convergence::after_round(const Round& round) {
  const auto [sent, took, left, written_per_second, left_at_cap] = round;
  estimate_ = from_seconds(to_seconds(took) * left / std::max(sent, kHandful));
  if (sent < kHandful && left > kHandful) return Step::kAgain;  // it says nothing of the speed
  // The rest of the pause is for the handover, for bad luck, and for the sweep's being in the way.
  const Duration allowed = max_pause_ * 2 / 5;
  // If so few pages take long, a host is busy. That is no time to pause, and no fault of the
  // guest's.
  const bool few = left <= kHandful || (left <= kOneWindow && left_at_cap <= allowed / 4);
  if (few && took > allowed) {
    if (sent <= kOneWindow) waited_for_calm_ += took;
    return waited_for_calm_ < kLongestWaitForCalm ? Step::kAgain : Step::kPause;
  }
  if (left <= kHandful || estimate_ <= std::min(allowed, std::max(kUnnoticed, sweep_ / 2))) {
    return Step::kPause;
  }
  if (left < fewest_left_ - fewest_left_ / 5) {
    fewest_left_ = left;
    idle_rounds_ = 0;
    idle_time_ = {};
    return Step::kAgain;
  }
  if (estimate_ <= allowed || few) return Step::kPause;

  ++idle_rounds_;
  idle_time_ += took;
  const double keeping_up = sent / to_seconds(took) / std::max(written_per_second, 1.0);
  const bool hopeless = keeping_up < 0.5;
  if (slowing_ == 0 &&
      ((idle_rounds_ < kPatientRounds && !hopeless) || idle_time_ < kPatientTime)) {
    return Step::kAgain;
  }
  if (slowing_ >= kMostSlowing)
    return idle_rounds_ > 2 * kPatientRounds ? Step::kGiveUp : Step::kAgain;
  // Near the end one hard round costs the guest less than many gentle ones.
  const double to_fit =
      estimate_ < max_pause_ ? 0.6 * to_seconds(allowed) / to_seconds(estimate_) : 1;
  slowing_ = std::min(1 - (1 - slowing_) * std::min({0.7, 0.6 * keeping_up, to_fit}), kMostSlowing);
  idle_rounds_ = 0;
  return Step::kAgain;
}

bool Convergence::accepts_pause(Duration rehearsed, Time now) {
  if (!first_rehearsal_) first_rehearsal_ = now;
  const Duration waited = now - *first_rehearsal_;
  // A rehearsal errs on the slow side, since its threads have to be woken for so little.
  const Duration allowed = from_seconds(std::min(0.85 + 0.05 * to_seconds(waited), 1.0) * to_seconds(max_pause_));
  if (rehearsed <= allowed || waited >= kLongestWaitForCalm) return true;
  next_rehearsal_ = now + std::min(2 * (rehearsed - allowed), max_pause_);
  return false;
}

}  // namespace gangway::move
