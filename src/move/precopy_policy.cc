#include "move/precopy_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gangway::move {
namespace {

// A check of all memory at an ordinary priority, on hosts that are busy: a start, and then a rate.
constexpr Duration kCheckStartTime = 250ms;
constexpr double kCheckBytesPerSecond = 2e9;

constexpr size_t kPagesInSmallOffer = 16;    // fewer are no faster, whatever the cap
constexpr size_t kPagesInWindow = 1024;      // about as many as travel together
constexpr Duration kNegligiblePause = 10ms;  // final pages that take less are not worth a round
constexpr double kProgress = 0.8;            // of the fewest pages that any round has left
constexpr double kMinColdShare = 0.25;  // of the hot pages: fewer cold ones go along with those

// Other moves come and go, so a guest is throttled only when its rounds have not shrunk for a
// while.
constexpr int kMinStalledRounds = 2;
constexpr Duration kMinStall = 2s;
constexpr Duration kMaxWaitForHosts = 10s;

// What keeps the hosts busy may be other moves' last rounds, which each send the same hot pages
// again and again. So a move whose round was slow rests, and leaves them room, unless its guest
// is throttled. It tries again after a random time, or when it has a turn (last_rounds.h).
constexpr int kMaxRoundsOfRest = 8;
constexpr Duration kMaxRest = 1500ms;

// A throttled guest writes a share of what its move sends. One hard round costs it less time than
// many gentle ones, since each has a delay of its own. But it must not all but stand still for
// long, so the share grows with the length of the round.
constexpr double kThrottledWriteSharePerSecond = 0.1;
constexpr double kMinThrottledWriteShare = 1.0 / 12;
constexpr double kMaxThrottledWriteShare = 1.0 / 3;
// A round that has just been timed needs less margin than a prediction.
constexpr double kAllowanceOfTimedRound = 1.4;
constexpr int kQuickRoundsBeforeLastStop = 3;  // a slow host has a quick one now and then
// No wait makes a round shorter than this, however little a very short limit allows for it.
constexpr Duration kRoundOfIdleHosts = 5ms;
constexpr double kMaxThrottle = 0.99;
constexpr int kMaxRoundsAtStandstill = 6;
// Under a limit on slowdown, a guest may shrink its rounds only slowly, or wait a window for each
// hard throttle. So a move gives up only after so many rounds, and so long, without progress.
constexpr int kMaxRoundsAtLimit = 4;
constexpr Duration kMaxStallAtLimit = 12s;
constexpr double kRoundsUnderHardThrottle = 1.5;  // in lengths of the first, until the pause

// A pass that prepares the pause waits for the store and for disks. No throttle helps with that.
constexpr Duration kMinStuckPass = 5s;
constexpr double kChecksInStuckPass = 4;

// For each late pause so far. It is random, since two pauses that have made each other late must
// part.
constexpr Duration kMaxBackOff = 1s;
// A domain has only three pauses, so the third must come under the hardest throttle. That throttle
// lasts for a few short rounds (journal/late-pauses.md).
constexpr double kSpeedAfterLatePause = 0.1;
constexpr size_t kManyPagesToRead = 64 * kMiB / kPageSize;

constexpr Duration kNegligibleRead = 5ms;  // it ends before the final pages have arrived
// A longer pass is held up by the cap, and has cores to spare for a sweep.
constexpr double kMaxEarlySeconds = 10;

double seconds_to_check(uint64_t bytes) {
  return to_seconds(kCheckStartTime) + bytes / kCheckBytesPerSecond;
}

}  // namespace

double PrecopyPolicy::FirstPass::seconds_left() const {
  return sent > 0 ? to_seconds(elapsed) * left / sent : INFINITY;
}

bool PrecopyPolicy::should_check_ahead(const FirstPass& pass, size_t pages_to_read) {
  return pass.seconds_left() <= seconds_to_check(pages_to_read * kPageSize);
}

bool PrecopyPolicy::should_quiesce_early(const FirstPass& pass, Duration read_time) const {
  const double left = pass.seconds_left();
  if (pass.left < kManyPagesToRead) return false;
  return left <= check_seconds() ||
         (left <= kMaxEarlySeconds && left * to_seconds(read_time) <= to_seconds(kNegligibleRead));
}

// The next stop will be about as long as the earlier ones together, at most.
bool PrecopyPolicy::is_worth_another_stop(Duration read_time, Duration read_time_after_it) const {
  return read_time - std::max(read_time_after_it, kNegligiblePause) > budget_.quiet_stops();
}

// A guest that writes as many pages during each check gains nothing from another.
bool PrecopyPolicy::should_check_again(size_t new_pages, Duration read_time) {
  if (new_pages <= kPagesInWindow || read_time <= kNegligibleRead || new_pages > checked_again_ / 2)
    return false;
  checked_again_ = new_pages;
  return true;
}

double PrecopyPolicy::check_seconds() const { return seconds_to_check(memory_bytes_); }

// The patience doubles each time, so that a move between hosts that are merely slow still ends.
bool PrecopyPolicy::is_preparation_stuck(const Round& round) {
  if (!round.preparing_since) return false;
  if (stuck_pass_ == round.preparing_since) return true;
  const double patience =
      std::ldexp(to_seconds(kMinStuckPass) + kChecksInStuckPass * check_seconds(), stuck_passes_);
  if (throttle_ == 0 || to_seconds(round.now - *round.preparing_since) < patience) return false;
  stuck_pass_ = round.preparing_since;
  ++stuck_passes_;
  return true;
}

bool PrecopyPolicy::should_skip_hot_pages(size_t due, size_t hot) {
  const size_t cold = due - std::min(hot, due);
  const bool skip =
      hot > kPagesInWindow && cold > hot * kMinColdShare && cold < kProgress * last_cold_;
  last_cold_ = skip ? cold : 0;
  return skip;
}

PrecopyPolicy::Step PrecopyPolicy::after_round(const Round& round) {
  const Duration allowed = budget_.final_allowance();
  final_pages_time_ =
      from_seconds(to_seconds(round.took) * round.left / std::max(round.sent, kPagesInSmallOffer));
  const bool is_quick = round.took <= allowed * (throttle_ > 0 ? kAllowanceOfTimedRound : 1) ||
                        round.took <= kRoundOfIdleHosts;
  quick_rounds_ = is_quick ? quick_rounds_ + 1 : 0;
  if (is_preparation_stuck(round)) return wait_unthrottled();
  // An empty round says nothing of the speed.
  if (round.sent < kPagesInSmallOffer && round.left > kPagesInSmallOffer) return Step::kSendAgain;

  // Each further round would cost a throttled guest more than it could take off the pause.
  if (throttle_ > 0 &&
      std::max(round.took, final_pages_time_) <= allowed * kAllowanceOfTimedRound) {
    return when_pages_fit(round);
  }
  // If so few pages take long, a host is busy. That is no time to pause, and no fault of the
  // guest's.
  const bool few = round.left <= kPagesInSmallOffer ||
                   (round.left <= kPagesInWindow && round.left_at_cap <= allowed / 4);
  if (few && round.took > std::max(allowed, kRoundOfIdleHosts)) {
    if (waited_for_hosts_ >= kMaxWaitForHosts)
      return saves_last_stop(round) ? wait_unthrottled() : when_pages_fit(round);
    if (round.sent > kPagesInWindow) return Step::kSendAgain;
    rest_ =
        std::min(round.took * kMaxRoundsOfRest, kMaxRest) * static_cast<int>(random_() % 101) / 100;
    if (throttle_ > 0) rest_ = {};
    waited_for_hosts_ += round.took + rest_;
    return Step::kRest;
  }
  // The final pages cost little while they take less than the reading that runs beside them, unless
  // that takes every core. But a long round says little of a short one, which is mostly delay.
  const Duration negligible =
      std::max(kNegligiblePause, round.reads_all ? 0s : round.read_time / 2);
  if (round.left <= kPagesInSmallOffer ||
      (round.took <= allowed && final_pages_time_ <= std::min(allowed, negligible))) {
    return when_pages_fit(round);
  }
  if (round.left < kProgress * fewest_left_) {
    fewest_left_ = round.left;
    stalled_rounds_ = 0;
    stalled_for_ = {};
    return Step::kSendAgain;
  }
  // A limit that was raised for the reading would let all the hot pages wait for the pause.
  if (round.reads_all && round.skipped_hot && final_pages_time_ <= allowed) return Step::kSendAgain;
  return final_pages_time_ <= allowed || few ? when_pages_fit(round) : when_stalled(round);
}

bool PrecopyPolicy::has_quick_rounds() const { return quick_rounds_ >= kQuickRoundsBeforeLastStop; }

bool PrecopyPolicy::saves_last_stop(const Round& round) {
  if (last_stop_patience_ == 0s || has_quick_rounds()) return false;
  if (!last_stop_saved_since_) last_stop_saved_since_ = round.now;
  return round.now < *last_stop_saved_since_ + last_stop_patience_;
}

// For what no throttle can hasten.
PrecopyPolicy::Step PrecopyPolicy::wait_unthrottled() {
  throttle_ = 0;
  fewest_left_ = SIZE_MAX;
  return Step::kWait;
}

PrecopyPolicy::Step PrecopyPolicy::when_pages_fit(const Round& round) {
  if (!round.prepared || round.now < back_off_until_) return Step::kWait;
  if (saves_last_stop(round)) return throttle_ > 0 ? Step::kSendAgain : Step::kWait;
  if (throttle_ < late_pauses_.throttle) {
    throttle_ = late_pauses_.throttle;
    has_quiesced_again_ = false;
    return Step::kSendAgain;
  }
  // Rounds do not see what a direct read writes after it was reported. A quiet stop lets such reads
  // land, the check after it finds their pages, and the throttle keeps new reads few.
  const bool has_much_to_read = round.read_time > budget_.final_allowance() ||
                                is_worth_another_stop(round.read_time, round.read_time_after_stop);
  if (!round.reads_all && (has_much_to_read || late_pauses_.throttle > 0) &&
      !std::exchange(has_quiesced_again_, true)) {
    return Step::kQuiesce;
  }
  return Step::kSwitchOver;
}

PrecopyPolicy::Step PrecopyPolicy::when_stalled(const Round& round) {
  ++stalled_rounds_;
  stalled_for_ += round.took;
  const double sent_per_written =
      round.sent / to_seconds(round.took) / std::max(round.written_per_second, 1.0);
  // Near the end, more rounds cost the uplink more than a throttle costs the guest.
  Duration patience = final_pages_time_ < budget_.limit() ? kMinStall / 2 : kMinStall;
  // A move that has waited for a host was down to a few pages, so this is probably a burst.
  if (waited_for_hosts_ > 0s) patience = kMaxWaitForHosts;
  if (throttle_ == 0 && (stalled_rounds_ < kMinStalledRounds || stalled_for_ < patience)) {
    return Step::kSendAgain;
  }
  const double hardest = hardest_throttle(round);
  if (throttle_ >= hardest || (throttle_ >= steady_throttle_ && stalled_for_ >= kMaxStallAtLimit)) {
    throttle_ = hardest;
    const bool is_hopeless =
        steady_throttle_ < SlowdownMeter::kNoLimit
            ? stalled_rounds_ >= kMaxRoundsAtLimit && stalled_for_ >= kMaxStallAtLimit
            : stalled_rounds_ > kMaxRoundsAtStandstill;
    return is_hopeless ? Step::kGiveUp : Step::kSendAgain;
  }
  const double share = std::clamp(kThrottledWriteSharePerSecond * to_seconds(round.took),
                                  kMinThrottledWriteShare, kMaxThrottledWriteShare);
  const double speed = (1 - throttle_) * share * std::min(sent_per_written, 1.0);
  throttle_ = std::min(1 - speed, hardest);
  stalled_rounds_ = 0;
  return Step::kSendAgain;
}

// A limit on slowdown is for five seconds, so a move whose rounds are short may throttle harder.
double PrecopyPolicy::hardest_throttle(const Round& round) const {
  const double brief = to_seconds(SlowdownMeter::kWindow) /
                       (kRoundsUnderHardThrottle * std::max(to_seconds(round.took), 1e-3));
  return std::min(steady_throttle_ * std::max(brief, 1.0), kMaxThrottle);
}

Duration PrecopyPolicy::delay(const Round& round) const {
  const double seconds_a_page = to_seconds(round.left_at_cap) / std::max<size_t>(round.left, 1);
  const double pages = std::min(kPagesInWindow / 2.0, to_seconds(budget_.final_allowance() / 4) /
                                                          std::max(seconds_a_page, 1e-9));
  return from_seconds(pages / std::max(round.written_per_second, 1.0));
}

// The rounds said that this pause would fit, so they cannot be trusted to throttle the guest. One
// that writes little is spared at first, since its hosts were probably busy.
void PrecopyPolicy::after_late_pause(const LatePause& pause) {
  const bool is_repeated = ++late_pauses_.count > 1;
  const bool had_much_work =
      (pause.final_pages > kPagesInWindow || pause.pages_to_read > kManyPagesToRead) &&
      pause.took > budget_.final_allowance();
  const bool guest_writes = pause.final_pages > kPagesInSmallOffer;
  if (throttle_ == 0 && !had_much_work && !(is_repeated && guest_writes)) return;
  late_pauses_.throttle = std::min(1 - (1 - throttle_) * kSpeedAfterLatePause, kMaxThrottle);
}

void PrecopyPolicy::after_cancellation(Time now) {
  back_off_until_ = now + ++cancellations_ * kMaxBackOff * static_cast<int>(random_() % 101) / 100;
  waited_for_hosts_ = {};
  quick_rounds_ = 0;
  has_quiesced_again_ = false;
  // The guest has stood still for a whole pause, and need not be throttled while the move backs
  // off.
  throttle_ = 0;
  fewest_left_ = checked_again_ = SIZE_MAX;
}

}  // namespace gangway::move
