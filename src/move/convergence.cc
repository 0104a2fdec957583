#include "move/convergence.h"

#include <algorithm>

namespace gangway::move {
namespace {

constexpr Duration kUnnoticed = 10ms;
constexpr size_t kHandful = 16;  // pages: one offer, whatever the cap
constexpr double kMostSlowing = 0.99;

// Rivals come and go, so a guest is slowed only once it has got no nearer for a while.
constexpr int kPatientRounds = 3;
constexpr Duration kPatientTime = 2s;

}  // namespace

Convergence::Step Convergence::after_round(const Round& round) {
  const auto [sent, took, left, written_per_second] = round;
  estimate_ = from_seconds(to_seconds(took) * left / std::max(sent, kHandful));
  if (sent < kHandful && left > kHandful) return Step::kAgain;  // it says nothing of the speed
  const Duration allowed = max_pause_ * 2 / 5;  // the rest is for the handover, and for bad luck
  if (left <= kHandful || estimate_ <= std::min(allowed, std::max(kUnnoticed, sweep_ / 2))) {
    return Step::kPause;
  }
  if (left < fewest_left_ - fewest_left_ / 5) {
    fewest_left_ = left;
    idle_rounds_ = 0;
    idle_time_ = {};
    return Step::kAgain;
  }
  if (estimate_ <= allowed) return Step::kPause;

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
  slowing_ = std::min(1 - (1 - slowing_) * std::min(0.7, 0.6 * keeping_up), kMostSlowing);
  idle_rounds_ = 0;
  return Step::kAgain;
}

}  // namespace gangway::move
