#include "move/precopy.h"

#include <spdlog/spdlog.h>

#include "base/core_wait.h"
#include "guest/tracking/spot_check.h"
#include "move/guest_pages.h"

namespace gangway::move {
namespace {

using proto::AskGrant;
using Step = PrecopyPolicy::Step;

// A moving guest is scanned often, to tell hot pages from cold, but for about 1% of one core.
constexpr Duration kMinPollInterval = 150ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr int kPollIntervalPerScanCost = 100;
// A round that might be the last must not queue behind other moves, since the pause will not.
constexpr size_t kMaxPagesInUrgentRound = 1024;
// Between the rounds that are sent while a hypervisor is on its way to the pause.
constexpr Duration kApproachInterval = 10ms;
// How often a guest is looked at during such a round, since it may have stopped.
constexpr Duration kOverdueInterval = 5ms;
// A usual pause sends no more than this. At a low cap, so large a grant would only delay it.
constexpr size_t kPagesPrepaidInPause = 256;
constexpr Duration kMaxPrepaidInPause = 5ms;
// A guest is throttled so that its move can catch up, which a move that sends nothing cannot.
constexpr Duration kMaxThrottleInVain = 3s;
// After this long, a move no longer waits for other pauses to finish reading.
constexpr Duration kMaxWaitForTurns = 2 * FullReads::kLongestTurn;
constexpr Duration kLeastRestForCores = 300ms;
constexpr int kMaxRestsForCores = 12;
constexpr Duration kMaxWaitForIdleCores = 10s;
// Pages with outdated hashes miss the first round, and its account of the progress. To hash a guest
// again costs a twentieth of its move's CPU, which fewer of them than this would not repay.
constexpr double kMaxOutdatedShare = 0.125;

}  // namespace

Precopy::Precopy(Parts parts, uint64_t move, std::string label, PauseForecast forecast)
    : parts_(parts),
      move_(move),
      label_(std::move(label)),
      forecast_(forecast),
      policy_(parts.budget, guest_.bytes(), move),
      preparer_(guest_, parts.verifier, parts.budget, pages_, parts.destination) {}

Task<> Precopy::begin(const proto::MoveOrder& order) {
  proto::BeginMove request;
  request.set_id(move_);
  request.set_guest(order.guest());
  *request.mutable_intake() = order.intake();
  if (guest_.definition().has_libvirt()) request.set_pages(guest_.pages());
  std::string offer;
  TaskGroup both;
  both.start(blocking().run([&] { offer = guest_.vmm().departure().begin(); }));
  both.start([&]() -> Task<> {
    co_await guest::spot_check(guest_, kMaxOutdatedShare);
    const auto zeros = co_await compute().run([&] { return guest_.zero_chunks(); });
    request.set_zero_chunks(transfer::write_bitmap(zeros));
    pages_with_content_ = (guest_.chunks() - zeros.size()) * page::DigestTable::kPagesInChunk;
  });
  co_await both.join();
  request.set_offer(std::move(offer));
  set_urgency(AskGrant::CATCHING_UP);
  awaits_destination_ = true;
  tell_progress(guest_.pages(), /*bulk_done=*/false);
  parts_.destination.state<std::weak_ptr<Beginning>>() = beginning_;
  beginning_->call.start([this, request]() -> Task<> {
    const auto error = co_await try_await(start_destination(request));
    if (error) pages_.fail(*error);
    beginning_->may_offer = true;
    beginning_->changed.notify();
    if (error) throw Error(*error);
  });
  co_await beginning_->changed.until([&] { return beginning_->may_offer; });
  set_urgency(AskGrant::BULK);
}

Task<> Precopy::start_destination(const proto::BeginMove& request) {
  const auto begun = co_await parts_.destination.call<proto::MoveBegun>(request);
  awaits_destination_ = false;
  tell_progress(pages_.count_due(), /*bulk_done=*/false);
  co_await blocking().run([&] { guest_.vmm().departure().accept(begun.answer()); });
  has_begun_ = true;
  spdlog::debug("began: {}", label_);
}

void Precopy::route(net::Router& router) {
  router.on<proto::TakesOffers>(net::Allow::kHosts,
                                [](auto&, net::Call& call) -> Task<proto::Done> {
                                  const auto beginning = transfer::move_of<Beginning>(call);
                                  beginning->may_offer = true;
                                  beginning->changed.notify();
                                  co_return proto::Done();
                                });
}

Task<> Precopy::send_first_round() {
  const auto send = [&]() -> Task<> {
    co_await guest_.scan(Priority::kNormal);
    co_await with_periodic(send_cold_pages(), [&] { return poll_guest(); });
  };
  const auto error = co_await try_await(send());
  co_await beginning_->call.join();  // if that has failed, it knows the better reason
  if (error) throw Error(*error);
}

// Sends the pages that were hashed in advance first. Meanwhile the scans show which of the other
// pages are hot.
Task<> Precopy::send_cold_pages() {
  const size_t first = first_chunk(move_, guest_) * page::DigestTable::kPagesInChunk;
  const auto go_round = [&](transfer::PageSender::Filter chosen) -> Task<> {
    co_await pages_.send([&](PageNumber page) { return page >= first && chosen(page); });
    co_await pages_.send([&](PageNumber page) { return page < first && chosen(page); });
  };
  co_await go_round([&](PageNumber page) { return !guest_.is_stale(page); });
  co_await go_round([&](PageNumber page) { return !guest_.tracker().is_hot(page); });
  co_await beginning_->call.join();
  preparer_.check_ahead();
  preparer_.include_destination();
  tell_progress(pages_.count_due(), /*bulk_done=*/true);
  co_await pages_.all_accepted();
  parts_.stats.set_rounds(1);
  spdlog::debug("sent the cold pages: {}", label_);
}

Task<std::optional<Error>> Precopy::converge() {
  std::optional<Error> why_not;
  co_await with_periodic(send_rounds(why_not), [&] { return poll_guest(); });
  co_return why_not;
}

Task<> Precopy::send_rounds(std::optional<Error>& why_not) {
  set_urgency(AskGrant::CATCHING_UP);
  co_await guest_.scan(Priority::kUrgent);
  for (;;) {
    preparer_.refresh();
    const PrecopyPolicy::Round round = co_await send_round();
    Step step = policy_.after_round(round);
    if (step == Step::kSwitchOver && !co_await take_read_turns()) step = Step::kWait;
    if (step == Step::kSwitchOver) co_return co_await prepay_for_pause(round.left);
    if (step == Step::kQuiesce) preparer_.quiesce_again();
    if (step == Step::kGiveUp) break;
    if (policy_.throttle() != departing_.throttle()) {
      co_await departing_.set_throttle(policy_.throttle());
    }
    if (step == Step::kRest && !last_rounds_)
      last_rounds_ = co_await parts_.host.last_rounds.take_turn(now() + policy_.rest());
    if (step != Step::kWait) continue;

    const Duration delay = std::min(policy_.delay(round), kMinPollInterval);
    preparer_.refresh();
    co_await (preparer_.is_running() ? preparer_.wait_for_pass(now() + delay) : sleep(delay));
  }
  const Duration needed = policy_.final_pages_time();
  why_not =
      Error(Error::kFailed,
            "even when fully throttled, its last pages would take {}; --max-pause {}ms would do",
            format_duration(needed), DowntimeBudget::suggest_limit(needed + needed / 2) / 1ms);
}

Task<PrecopyPolicy::Round> Precopy::send_round() {
  const bool urgent = pages_.count_due() <= kMaxPagesInUrgentRound;
  pages_.set_priority(urgent ? Priority::kUrgent : Priority::kNormal);
  const Time began = now();
  const guest::PageTracker& tracker = guest_.tracker();
  const bool skip_hot =
      policy_.should_skip_hot_pages(pages_.count_due(), tracker.count_hot_and_stale());
  const size_t sent =
      co_await pages_.send([&](PageNumber page) { return !skip_hot || !tracker.is_hot(page); });
  co_await pages_.all_accepted();
  round_ended_at_ = now();
  const Duration took = now() - began;
  co_await guest_.scan(Priority::kUrgent);
  parts_.stats.set_rounds(parts_.stats.rounds() + 1);

  const size_t left = pages_.count_due();
  spdlog::debug("round of {} pages in {}, {} left: {}", sent, format_duration(took), left, label_);
  const bool prepared = preparer_.is_ready(began);
  co_return PrecopyPolicy::Round{
      .sent = sent,
      .took = took,
      .left = left,
      .written_per_second = guest_.dirty_bytes_per_second() / kPageSize,
      .left_at_cap = pages_.time_at_cap(left),
      .read_time = forecast_.time_to_read(prepared ? parts_.verifier.pages_to_read_in_pause() : 0),
      .reads_all = parts_.verifier.doubt().has_value(),
      .prepared = prepared,
      .now = now(),
      .skipped_hot = skip_hot,
      .preparing_since = preparer_.running_since()};
}

// A domain's pause would run late on a starved host. No more moves start there meanwhile, so that
// mostly passes. The rests differ, so that the waiting moves do not all pause at once.
Task<bool> Precopy::rest_if_starved() {
  const Duration wait = std::max(parts_.host.member.core_wait, preparer_.destination_core_wait());
  if (!guest_.definition().has_libvirt() || starvation(wait, parts_.budget.limit()) < 1 ||
      departing_.throttle() > 0 || ++rests_for_cores_ > kMaxRestsForCores) {
    co_return false;
  }
  co_await sleep(kLeastRestForCores * (1 + random_id() % 3));
  co_return true;
}

Task<bool> Precopy::await_idle_cores(const std::optional<Error>& failure) {
  for (const Time deadline = now() + kMaxWaitForIdleCores; now() < deadline && !failure;) {
    preparer_.refresh();
    co_await sleep(kLeastRestForCores);
    if (parts_.host.member.core_wait + preparer_.destination_core_wait() == 0s) co_return true;
  }
  co_return false;
}

// A move never waits at one end with the turn of the other, so moves in opposite directions cannot
// block each other. Returns true if the guest may be paused.
Task<bool> Precopy::take_read_turns() {
  if (co_await rest_if_starved()) co_return false;
  // A starved host seems calm while its moves rest, and would be starved again if all went on.
  if (!parts_.verifier.doubt() && rests_for_cores_ == 0) co_return true;
  if (!waits_for_turns_since_) waits_for_turns_since_ = now();
  if (now() >= *waits_for_turns_since_ + kMaxWaitForTurns) co_return true;
  turn_ = parts_.host.full_reads.try_take_turn();
  if (turn_ &&
      !(co_await parts_.destination.call<proto::ReadTurnTaken>(proto::TakeReadTurn())).taken()) {
    turn_.reset();
  }
  if (!turn_ && rests_for_cores_ > 0) co_await sleep(kLeastRestForCores);
  co_return turn_ != nullptr;
}

// A guest with many pages left needs several grants anyway, and would write more meanwhile.
Task<> Precopy::prepay_for_pause(size_t pages_left) {
  constexpr size_t kSmallMessageBytes = 32 * kKiB;  // and the pages that are written until then
  constexpr Duration kMaxWait = 100ms;
  if (pages_left > kMaxPagesInUrgentRound) co_return;
  co_await parts_.pacer.prepay(kSmallMessageBytes + pages_left * kPageSize / 2, now() + kMaxWait);
}

// A hypervisor may need time to come to its pause. Rounds go on meanwhile, or the pause would have
// to send all that the guest writes until then.
Task<bool> Precopy::approach_pause(bool may_try_again) {
  GANGWAY_CHECK(!preparer_.is_running());  // a quiet stop would resume the guest
  spdlog::debug("converged: {}", label_);
  bool was_overdue = false;
  // The hypervisor may stop the guest by itself during a round, which other hosts can hold up.
  const auto end_pause_if_overdue = [&]() -> Task<Duration> {
    if (co_await departing_.resume_if_overdue()) was_overdue = true;
    if (!was_overdue || (may_try_again && !departing_.is_paused())) co_return kOverdueInterval;
    const Error late(Error::kFailed, "its pause began while its move could send nothing");
    pages_.fail(late);
    throw Error(late);
  };
  while (!co_await departing_.approach_pause(now() + kApproachInterval)) {
    co_await renew_throttle();
    const auto round = [&]() -> Task<> { co_await prepay_for_pause((co_await send_round()).left); };
    co_await with_periodic(round(), end_pause_if_overdue);
    if (was_overdue) co_return false;
  }
  if (guest_.definition().has_libvirt() &&
      pages_.time_at_cap(kPagesPrepaidInPause) <= kMaxPrepaidInPause) {
    // This grant comes while the guest is scanned, and spares each message of the pause its own.
    set_urgency(AskGrant::PAUSED);
    co_await parts_.pacer.prepay(kPagesPrepaidInPause * kPageSize, now());
  }
  co_return true;
}

Task<> Precopy::renew_throttle() {
  const Time progressed_at =
      std::max({round_ended_at_, pages_.progressed_at(), parts_.pacer.granted_at()});
  const bool is_in_vain = now() > progressed_at + kMaxThrottleInVain;
  const bool was_lifted = std::exchange(has_lifted_throttle_, is_in_vain);
  const double share = was_lifted ? policy_.throttle() : departing_.throttle();
  co_await departing_.set_throttle(is_in_vain ? 0 : share);
}

void Precopy::after_cancellation() {
  policy_.after_cancellation(now());
  preparer_.start_over();
  end_turns();
  waits_for_turns_since_.reset();
  rests_for_cores_ = 0;
}

Task<Duration> Precopy::poll_guest() {
  co_await renew_throttle();
  const size_t left = pages_.count_due();
  tell_progress(left, /*bulk_done=*/false);
  if (has_begun_ && policy_.should_check_ahead(guest_.pages() - left, left, now() - began_)) {
    preparer_.check_ahead();
    preparer_.include_destination();
  }
  const size_t offered = std::min<size_t>(pages_.counts().offered(), pages_with_content_);
  if (has_begun_ && guest_.definition().has_libvirt() &&
      PrecopyPolicy::should_begin_own_pass(offered, std::min(left, pages_with_content_ - offered),
                                           now() - began_)) {
    preparer_.check_ahead();
  }
  const guest::PageTracker& tracker = guest_.tracker();
  const Duration interval = std::clamp(kPollIntervalPerScanCost * tracker.scan_cost(),
                                       kMinPollInterval, kMaxPollInterval);
  if (now() - tracker.scanned_at() >= interval) co_await guest_.scan(Priority::kNormal);
  co_return kMinPollInterval;
}

void Precopy::tell_progress(size_t pages_left, bool bulk_done) const {
  proto::MoveProgress progress;
  progress.set_id(move_);
  progress.set_share_left(1.0F * pages_left / guest_.pages());
  progress.set_bulk_done(bulk_done);
  progress.set_awaits_destination(awaits_destination_);
  progress.set_uplink_wait_seconds(to_seconds(parts_.pacer.waited()));
  parts_.host.member.tell_progress(progress);
}

void Precopy::set_urgency(AskGrant::Urgency urgency) {
  parts_.pacer.set_urgency(urgency);
  pages_.set_can_wait(urgency == AskGrant::BULK);
  // A heavy writer's rounds can fill the processors, and must not delay another guest's pause.
  pages_.set_priority(urgency == AskGrant::PAUSED ? Priority::kUrgent : Priority::kNormal);
}

}  // namespace gangway::move
