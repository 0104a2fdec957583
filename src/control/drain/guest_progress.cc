#include "control/drain/guest_progress.h"

namespace gangway::control {
namespace {

constexpr uint32_t kMostOverruns = 5;
constexpr uint32_t kMostAttempts = 50;
constexpr Duration kFirstBackoff = 50ms;
constexpr Duration kLongestBackoff = 4s;
constexpr std::array<Duration, 3> kRestBeforeTrial = {2s, 8s, 30s};
constexpr Duration kAvoidance = 10s;
constexpr std::chrono::minutes kHope = 2min;  // for a host that is away, or a disk that is full

}  // namespace

void GuestProgress::note_abort(const proto::MoveRecord& move, bool undisturbed) {
  const bool same_host = std::exchange(tried, move.destination()) == move.destination();
  if (move.blame() == proto::MoveRecord::CANCELLED) return;
  last_failure = move.reason();
  not_before = now() + std::min(kLongestBackoff, kFirstBackoff * (1 << std::min(attempts, 10U)));
  ++attempts;
  if (move.blame() == proto::MoveRecord::PAUSE) {
    ++overruns;
  } else if (move.blame() == proto::MoveRecord::NO_ROOM || same_host) {
    avoid_until[move.destination()] = now() + kAvoidance;
    if (stage == kWaiting) destination.clear();
  }
  failed = now();
  if (on_trial && move.id() == order.id()) {
    ++trials;
    const bool telling = move.blame() == proto::MoveRecord::PAUSE || attempts > kMostAttempts;
    strikes = undisturbed && telling ? strikes + 1 : 0;
  }
  if (is_suspect()) {
    not_before = now() + kRestBeforeTrial[std::min<size_t>(trials, kRestBeforeTrial.size() - 1)];
  }
}

void GuestProgress::forgive_overruns() {
  if (attempts >= kMostAttempts) return;
  overruns = trials = strikes = 0;
  not_before = std::min(not_before, now() + kLongestBackoff);
}

void GuestProgress::note_pause_unfit(const std::string& reason) {
  pause_unfit = reason;
  pause_unfit_since =
      reason.empty() ? std::nullopt : std::optional(pause_unfit_since.value_or(now()));
}

void GuestProgress::note_no_place(const std::string& reason, bool may_pass) {
  const bool had_hope = std::exchange(may_fit_later, may_pass);
  if (!may_fit_later) {
    hope_until = now();
  } else if (no_place != reason || !had_hope) {
    hope_until = now() + kHope;
  }
  no_place = reason;
}

std::string GuestProgress::why_no_place() const {
  if (!may_fit_later) return no_place;
  return fmt::format(
      "{} ({} {} min); see `gangway status`, and bring a host back, free a disk with `gangway "
      "image prune`, or allow another rack",
      no_place, now() < hope_until ? "the drain waits up to" : "the drain has waited",
      kHope.count());
}

Names GuestProgress::hosts_to_avoid() const {
  Names hosts;
  for (const auto& [host, until] : avoid_until) {
    if (now() < until) hosts.insert(host);
  }
  return hosts;
}

bool GuestProgress::is_suspect() const {
  return overruns >= kMostOverruns || attempts >= kMostAttempts;
}

bool GuestProgress::given_up() const { return strikes >= kRestBeforeTrial.size(); }

std::string GuestProgress::refusal() const {
  if (stage == kDown && !stranded.empty()) return "it is stranded: " + stranded;
  if (stage != kWaiting) return "";
  if (pause_unfit_since) return now() >= *pause_unfit_since + kPauseUnfitWait ? pause_unfit : "";
  if (!given_up()) return now() >= hope_until ? why_no_place() : "";
  if (overruns < kMostOverruns) {
    return fmt::format("{} attempts failed, the last {} alone ({})", attempts, strikes,
                       last_failure);
  }
  return fmt::format(
      "{} attempts would have overrun the pause, the last {} alone; try a longer --max-pause ({})",
      overruns, strikes, last_failure);
}

}  // namespace gangway::control
