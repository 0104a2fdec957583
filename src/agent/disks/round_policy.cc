#include "agent/disks/round_policy.h"

#include "move/downtime_budget.h"

namespace gangway::agent {
namespace {

// No throttle would shorten a round with fewer bytes. It waits for a sync, or for a busy host.
constexpr uint64_t kFewBytes = kMiB;
constexpr uint64_t kManyTableBytes = 16 * kMiB;
constexpr Duration kWaitForHosts = 10s, kMaxWaitForHosts = 40s;

// A busy disk answers some syncs at once, and others in a third of a second.
constexpr int kShortRoundsBeforePause = 3;

constexpr double kProgress = 0.8;  // of the shortest round so far
constexpr int kMinStalledRounds = 2;
constexpr Duration kMinStall = 2s;  // other moves come and go
constexpr double kSpeedAfterStall = 0.3;
constexpr double kMaxThrottle = 0.99;
constexpr int kMaxRoundsAtStandstill = 6;
constexpr Duration kMaxThrottleInVain = 3s;

}  // namespace

// Memory, the devices and the handover need the rest. Hosts that stay slow get one try with less
// margin.
Duration DiskRoundPolicy::allowance() const {
  return waited_for_hosts_ < kWaitForHosts ? max_pause_ / 3 : max_pause_ * 3 / 5;
}

void DiskRoundPolicy::after_round(const Round& round) {
  last_ = round;
  short_rounds_ = round.took <= allowance() ? short_rounds_ + 1 : 0;
  if (short_rounds_ == 0) in_long_rounds_ += round.took;
  const bool is_shorter = to_seconds(round.took) < kProgress * to_seconds(shortest_);
  if (is_shorter || round.took <= allowance()) {
    shortest_ = round.took;
    stalled_rounds_ = 0;
    stalled_for_ = {};
    return;
  }
  if (round.written_bytes <= kFewBytes) {
    waited_for_hosts_ += round.took;
    if (waited_for_hosts_ <= kMaxWaitForHosts) return;
    if (round.read_bytes < kManyTableBytes) return give_up(round, "the hosts' disks are slow");
    return give_up(
        round, fmt::format("each must read {} of qcow2 tables", format_bytes(round.read_bytes)));
  }
  ++stalled_rounds_;
  stalled_for_ += round.took;
  const bool has_waited = stalled_for_ >= kMinStall;
  const double hardest = std::min(max_throttle_, kMaxThrottle);
  if (throttle_ >= hardest) {
    if (stalled_rounds_ <= kMaxRoundsAtStandstill || !has_waited) return;
    return give_up(round, hardest < kMaxThrottle
                              ? "it writes to them too fast for its --max-slowdown"
                              : "it writes to them too fast even when fully throttled");
  }
  // A round sends what was written before it, so only the second shows what a throttle does.
  if (stalled_rounds_ < kMinStalledRounds || (throttle_ == 0 && !has_waited)) return;
  throttle_ = std::min(1 - (1 - throttle_) * kSpeedAfterStall, hardest);
  stalled_rounds_ = 0;
}

void DiskRoundPolicy::give_up(const Round& round, std::string_view why) {
  why_never_ = Error(
      Error::kFailed,
      "the last round of its local disks would take {}: {}; --max-pause {}ms would do",
      format_duration(round.took), why, move::DowntimeBudget::suggest_limit(3 * round.took) / 1ms);
}

// The pause must send all that was written since the last round began.
move::LeavingDisks::Advice DiskRoundPolicy::advise(Time now) const {
  if (!last_) return {.fits = false};
  const Duration since_end = now - (last_->began + last_->took);
  const bool is_in_vain = since_end > kMaxThrottleInVain + 2 * last_->took;
  // A guest that writes in bursts may never have several.
  const int wanted = in_long_rounds_ < kMaxWaitForHosts ? kShortRoundsBeforePause : 1;
  return {.fits = short_rounds_ >= wanted && since_end <= allowance(),
          .throttle = is_in_vain ? 0 : throttle_,
          .why_never = why_never_};
}

}  // namespace gangway::agent
