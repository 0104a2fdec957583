#include "control/drain/retry_policy.h"

namespace gangway::control {
namespace {

constexpr uint32_t kMaxOverruns = 5;
constexpr uint32_t kMaxDeviceWrites = 6;     // each has cost the guest a pause
constexpr uint32_t kMaxUndoneHandovers = 3;  // the same, and each has reset the StallClock
constexpr uint32_t kMaxAttempts = 50;
constexpr uint32_t kMaxTooFast = 2;  // each has slowed the guest for many seconds
constexpr Duration kFirstBackoff = 50ms;
constexpr Duration kMaxBackoff = 4s;
constexpr Duration kBackoffBetweenHosts = 1s;  // so that all attempts fit in StallClock::kLimit
constexpr std::array<Duration, 3> kSoloRetryDelays = {2s, 8s, 30s};
constexpr Duration kAvoidance = 10s;

}  // namespace

bool RetryPolicy::note_abort(const proto::MoveRecord& move, bool solo, bool undisturbed) {
  last_destination = move.destination();
  if (move.abort_cause() == proto::MoveRecord::CANCELLED) return false;
  last_failure = move.reason();
  const bool device_wrote = move.abort_cause() == proto::MoveRecord::DEVICE_WROTE;
  const bool was_undone = move.abort_cause() == proto::MoveRecord::HANDOVER_UNDONE;
  is_unmovable_ = move.abort_cause() == proto::MoveRecord::UNMOVABLE ||
                  (device_wrote && ++device_writes_ >= kMaxDeviceWrites) ||
                  (was_undone && ++undone_handovers_ >= kMaxUndoneHandovers);
  not_before = now() + std::min(kMaxBackoff, kFirstBackoff * (1 << std::min(attempts, 10U)));
  ++attempts;
  bool avoid = false;
  if (move.abort_cause() == proto::MoveRecord::PAUSE) {
    ++overruns;
  } else if (move.abort_cause() == proto::MoveRecord::SLOWDOWN) {
    ++too_fast;
  } else if (move.abort_cause() == proto::MoveRecord::NO_ROOM || was_undone ||
             (!device_wrote && std::exchange(has_had_fault_, true))) {
    if (!has(failed_hosts_, move.destination()))
      not_before = std::min(not_before, now() + kBackoffBetweenHosts);
    // An undone handover counts twice, so that the last one is tried in another rack.
    failed_hosts_.insert(failed_hosts_.end(), was_undone ? 2 : 1, move.destination());
    avoid_until_[move.destination()] = now() + kAvoidance;
    avoid = true;
  }
  failed_at = now();
  if (solo) {
    ++solo_retries_;
    const bool counts = move.abort_cause() == proto::MoveRecord::PAUSE || attempts > kMaxAttempts;
    solo_failures_ = undisturbed && counts ? solo_failures_ + 1 : 0;
  }
  if (needs_solo_retry()) {
    not_before =
        now() + kSoloRetryDelays[std::min<size_t>(solo_retries_, kSoloRetryDelays.size() - 1)];
  }
  return avoid;
}

void RetryPolicy::note_stops(const proto::MoveRecord& move) {
  const bool ended_in_one = move.abort_cause() == proto::MoveRecord::PAUSE &&
                            (!move.has_stats() || move.stats().pause_us() > 0);
  stops_[move.id()] = ended_in_one + move.stats().cancelled_pause_us_size();
  const bool has_failed = move.abort_cause() == proto::MoveRecord::FAULT ||
                          move.abort_cause() == proto::MoveRecord::NO_ROOM;
  if (has_failed && move.outcome() == proto::MoveRecord::ABORTED && move.stats().pause_us() > 0)
    failed_stops_[move.id()] = move.reason();
  moves_without_stats_.erase(move.id());
  if (!move.has_stats()) moves_without_stats_.insert(move.id());
}

uint32_t RetryPolicy::late_stops() const {
  uint32_t sum = 0;
  for (const auto& [move, stops] : stops_) sum += stops;
  return sum;
}

uint32_t RetryPolicy::repeated_failures() const {
  std::map<std::string_view, uint32_t> by_reason;
  uint32_t most = 0;
  for (const auto& [move, reason] : failed_stops_) most = std::max(most, ++by_reason[reason]);
  return most > 1 ? most : 0;
}

void RetryPolicy::reset_overruns() {
  if (attempts >= kMaxAttempts) return;
  overruns = too_fast = solo_retries_ = solo_failures_ = 0;
  not_before = std::min(not_before, now() + kMaxBackoff);
}

void RetryPolicy::excuse_stops() {
  if (attempts >= kMaxAttempts) return;
  stops_.clear();
  failed_stops_.clear();
  moves_without_stats_.clear();
}

Names RetryPolicy::hosts_to_avoid() const {
  Names hosts;
  for (const auto& [host, until] : avoid_until_) {
    if (now() < until) hosts.insert(host);
  }
  return hosts;
}

bool RetryPolicy::needs_solo_retry() const {
  return overruns >= kMaxOverruns || too_fast > 0 || attempts >= kMaxAttempts;
}

bool RetryPolicy::given_up() const {
  return is_unmovable_ || too_fast >= kMaxTooFast || solo_failures_ >= kSoloRetryDelays.size() ||
         stops_in_vain() >= kMaxStopsInVain;
}

std::string RetryPolicy::why_given_up() const {
  if (is_unmovable_ || too_fast >= kMaxTooFast)
    return last_failure.empty() ? "its host gave no reason" : last_failure;
  if (stops_in_vain() >= kMaxStopsInVain && repeated_failures() > 0) {
    return fmt::format(
        "it was stopped in vain {} times, since its switchover keeps failing, and it runs on at "
        "its source ({})",
        stops_in_vain(), last_failure);
  }
  if (stops_in_vain() >= kMaxStopsInVain) {
    return fmt::format(
        "it was stopped in vain {} times, since its switchover did not finish, and it runs on at "
        "its source; repeat the command once its hosts are less busy, or with "
        "a longer --max-pause ({})",
        stops_in_vain(), last_failure);
  }
  if (overruns < kMaxOverruns) {
    return fmt::format("{} attempts failed, the last {} alone ({})", attempts, solo_failures_,
                       last_failure);
  }
  return fmt::format(
      "{} attempts would have overrun the pause, the last {} alone; try a longer --max-pause ({})",
      overruns, solo_failures_, last_failure);
}

}  // namespace gangway::control
