#include "move/precopy.h"

#include <spdlog/spdlog.h>

#include "base/core_wait.h"
#include "guest/tracking/spot_check.h"
#include "move/guest_pages.h"

namespace gangway::move {
namespace {

using proto::AskGrant;
using Step = PrecopyPolicy::Step;

constexpr size_t kPagesInChunk = page::DigestTable::kPagesInChunk;

// A moving guest is scanned often, to tell hot pages from cold, but for about 1% of one core.
constexpr Duration kMinPollInterval = 150ms;
constexpr Duration kAwaitDisks = 15ms;  // for a round of local disks that is short enough
constexpr Duration kMaxPollInterval = 1s;
constexpr int kPollIntervalPerScanCost = 100;
// A round that might be the last must not queue behind other moves, since the pause will not.
constexpr size_t kMaxPagesInUrgentRound = 1024;
// A usual pause sends no more than this. At a low cap, so large a grant would only delay it.
constexpr size_t kPagesPrepaidInPause = 256;
constexpr Duration kMaxPrepaidInPause = 5ms;
// A guest is throttled so that its move can catch up, which a move that sends nothing cannot.
constexpr Duration kMaxThrottleInVain = 3s;
// After this long, a move no longer waits for other pauses to finish reading.
constexpr Duration kMaxWaitForTurns = 2 * FullReads::kLongestTurn;
constexpr Duration kLeastRestForCores = 300ms;
constexpr int kMaxRestsForCores = 12;
// Shorter spells of slow rounds are common, and mostly the destination rack's (journal/bypass.md).
constexpr Duration kWaitBeforeAlone = 1s;
constexpr int kMaxTimesAlone = 3;
// Pages with outdated hashes miss the first round, and its account of the progress. To hash a guest
// again costs a twentieth of its move's CPU, which fewer of them than this would not repay.
constexpr double kMaxOutdatedShare = 0.125;
// From a quiet stop until the pause: near the end of the first pass, and in the last rounds.
constexpr Duration kEndOfMove = 500ms;
constexpr Duration kLastPass = 150ms;

}  // namespace

Precopy::Precopy(Parts parts, uint64_t move, std::string label, PauseForecast forecast)
    : parts_(parts),
      move_(move),
      label_(std::move(label)),
      forecast_(forecast),
      policy_(parts.budget, guest_.pages_in_use() * kPageSize, move,
              parts.host.late_pauses.of(guest_.instance(), parts.budget.limit(), now()),
              parts.departing.slowdown().steady_throttle()),
      preparer_(guest_, parts.verifier, parts.budget, pages_, parts.destination),
      first_page_(first_chunk(move, guest_) * kPagesInChunk) {
  pages_.stand_aside = [this] { return stand_aside(); };
}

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
    pages_with_content_ =
        std::clamp<size_t>((guest_.chunks() - zeros.size()) * kPagesInChunk, 1, guest_.pages());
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
  spdlog::debug("may offer: {}", label_);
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
  const size_t first = first_page_;
  const auto go_round = [&](transfer::PageSender::Filter chosen) -> Task<> {
    co_await pages_.send([&](PageNumber page) { return page >= first && chosen(page); });
    co_await pages_.send([&](PageNumber page) { return page < first && chosen(page); });
  };
  co_await go_round([&](PageNumber page) {
    pages_passed_ = page + (page < first ? guest_.pages() : 0) - first;
    return !guest_.is_stale(page);
  });
  spdlog::debug("offered the hashed pages, {} left: {}", pages_.count_due(), label_);
  co_await go_round([&](PageNumber page) { return !guest_.tracker().is_hot(page); });
  co_await beginning_->call.join();
  check_ahead();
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
    co_await stand_aside();
    preparer_.refresh();
    const Time began = now();
    const PrecopyPolicy::Round round = co_await send_round();
    if (parts_.destination.last_silent_at() > began) continue;  // it says nothing of the speed
    Step step = policy_.after_round(round);
    LeavingDisks::Advice disks;
    if (parts_.disks != nullptr)
      disks = parts_.disks->advise(parts_.budget.limit(), departing_.slowdown().steady_throttle());
    why_not = disks.why_never;
    if (why_not) co_return;
    if (step == Step::kSwitchOver && !disks.fits) step = Step::kWait;
    if (step == Step::kSwitchOver && (is_in_the_way() || clear_the_host(step))) continue;
    if (step == Step::kSwitchOver && !co_await take_read_turns()) step = Step::kWait;
    if (step == Step::kSwitchOver) co_return co_await prepay_for_pause(round.left);
    if (step == Step::kQuiesce) preparer_.quiesce_again();
    if (step == Step::kGiveUp) break;
    const double throttle = std::max(policy_.throttle(), disks.throttle);
    if (throttle != departing_.throttle()) co_await departing_.set_throttle(throttle);
    if (disks.throttle > policy_.throttle() && parts_.stats.throttled() > 0)
      parts_.stats.set_throttle_reason(
          "it wrote to its local disks faster than its move could send");
    if (step == Step::kRest) co_await rest();
    if (step == Step::kWait && !disks.fits) {
      co_await sleep(kAwaitDisks);
      continue;
    }
    if (step != Step::kWait) continue;

    const Duration delay = std::min(policy_.delay(round), kMinPollInterval);
    preparer_.refresh();
    co_await (preparer_.is_running() ? preparer_.wait_for_pass(now() + delay) : sleep(delay));
  }
  const Duration needed = policy_.final_pages_time();
  const bool is_limited = departing_.slowdown().steady_throttle() < SlowdownMeter::kNoLimit;
  why_not = Error(Error::kFailed, "{}, its last pages would take {}; --max-pause {}ms would do{}",
                  is_limited ? "it writes too fast for its --max-slowdown: within that"
                             : "even when fully throttled",
                  format_duration(needed), DowntimeBudget::suggest_limit(needed + needed / 2) / 1ms,
                  is_limited ? ", or else raise --max-slowdown or the cap" : "");
}

Task<> Precopy::rest() {
  clear_the_host(Step::kRest);
  if (!last_rounds_ && !is_alone())
    last_rounds_ = co_await parts_.host.last_rounds.take_turn(now() + policy_.rest());
  policy_.after_rest(now() - round_ended_at_);
}

bool Precopy::is_alone() const {
  return alone_ && parts_.host.last_rounds.who_is_alone() == alone_;
}

// A throttled guest would pay for the wait.
bool Precopy::is_in_the_way() const {
  return parts_.host.last_rounds.who_is_alone() && !is_alone() && departing_.throttle() == 0;
}

Task<> Precopy::stand_aside() {
  constexpr Duration kLookAgain = 20ms;
  while (is_in_the_way() && !pages_.has_failed()) co_await sleep(kLookAgain);
}

// A host that lacks cores never calms down by itself, since some move is always in its first pass.
// Returns whether this move has just got it to itself.
bool Precopy::clear_the_host(Step step) {
  const bool lacks_cores = parts_.host.member.core_wait > 0s;
  const bool was_late = policy_.late_pauses().count > 0;
  const bool is_needed =
      step == Step::kRest
          ? times_alone_ == 0 && lacks_cores &&
                (was_late || policy_.waited_for_hosts() >= kWaitBeforeAlone)
          : times_alone_ < kMaxTimesAlone && (times_alone_ > 0 || (lacks_cores && was_late));
  if (!is_needed || is_alone() || departing_.throttle() > 0) return false;
  alone_ = parts_.host.last_rounds.try_to_be_alone();
  if (!alone_) return false;
  ++times_alone_;
  spdlog::debug("it has its host to itself: {}", label_);
  return true;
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
  if (const size_t unchecked = preparer_.note_sent(sent);
      !parts_.verifier.doubt() &&
      policy_.should_check_again(unchecked, forecast_.time_to_read(unchecked))) {
    preparer_.start_over();
  }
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
      .read_time_after_stop = time_to_read_writes(kLastPass),
      .preparing_since = preparer_.running_since()};
}

// Returns whether either end of a domain's move is starved now.
bool Precopy::note_starvation() {
  const Duration wait = std::max(parts_.host.member.core_wait, preparer_.destination_core_wait());
  const bool is_starved =
      guest_.definition().has_libvirt() && starvation(wait, parts_.budget.limit()) >= 1;
  has_seen_starvation_ |= is_starved;
  return is_starved;
}

// A domain's pause would run late on a starved host. That host gets few moves, so it is calm once
// they all rest. The rests differ, so that they do not all end at once.
Task<bool> Precopy::rest_if_starved() {
  if (!note_starvation() || departing_.throttle() > 0 || ++rests_for_cores_ > kMaxRestsForCores)
    co_return false;
  co_await sleep(kLeastRestForCores * (1 + random_id() % 3));
  co_return true;
}

// A move never waits at one end with the turn of the other, so moves in opposite directions cannot
// block each other. Returns true if the guest may be paused.
Task<bool> Precopy::take_read_turns() {
  if (co_await rest_if_starved()) co_return false;
  // A starved host seems calm while its moves rest, and would be starved again if all went on.
  // And a pause that was late with no throttle to help it must not meet another that was.
  const bool was_late = policy_.late_pauses().count > 0 && departing_.throttle() == 0;
  if (!parts_.verifier.doubt() && !has_seen_starvation_ && !was_late) co_return true;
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

// A guest whose disks are slow cannot be stopped at once. Rounds go on meanwhile, or the pause
// would have to send all that the guest writes until then.
Task<> Precopy::approach_pause() {
  GANGWAY_CHECK(!preparer_.is_running());  // a quiet stop would resume the guest
  spdlog::debug("converged: {}", label_);
  const auto catch_up = [&]() -> Task<> {
    co_await prepay_for_pause((co_await send_round()).left);
  };
  const auto renew = [&]() -> Task<Duration> {
    co_await renew_throttle();
    co_return kMinPollInterval;
  };
  while (!co_await departing_.approach_pause()) co_await with_periodic(catch_up(), renew);
}

// The first grant comes while the guest is scanned, and each later one before the last has expired.
// So no message of the pause waits for the leaders.
Task<Duration> Precopy::prepay_in_pause() {
  if (guest_.definition().has_libvirt() &&
      pages_.time_at_cap(kPagesPrepaidInPause) <= kMaxPrepaidInPause) {
    co_await parts_.pacer.prepay(kPagesPrepaidInPause * kPageSize, now());
  }
  co_return rack::GrantStock::kLifetime / 2;
}

Task<> Precopy::renew_throttle() {
  const Time progressed_at =
      std::max({round_ended_at_, pages_.progressed_at(), parts_.pacer.granted_at()});
  const bool is_in_vain =
      now() > progressed_at + kMaxThrottleInVain || parts_.destination.is_silent();
  const bool was_lifted = std::exchange(has_lifted_throttle_, is_in_vain);
  const double share = was_lifted ? policy_.throttle() : departing_.throttle();
  co_await departing_.set_throttle(is_in_vain ? 0 : share);
}

void Precopy::after_late_pause(const PrecopyPolicy::LatePause& pause) {
  policy_.after_late_pause(pause);
  parts_.host.late_pauses.note(guest_.instance(), policy_.late_pauses(), parts_.budget.limit(),
                               now());
}

void Precopy::after_cancellation() {
  policy_.after_cancellation(now());
  preparer_.start_over();
  end_turns();
  waits_for_turns_since_.reset();
  rests_for_cores_ = times_alone_ = 0;
}

void Precopy::note_silence() {
  const bool is_silent = parts_.destination.is_silent();
  spdlog::info("its destination {}: {}", is_silent ? "is silent" : "is heard again", label_);
  if (is_silent) end_turns();
  tell_progress(pages_.count_due(), /*bulk_done=*/false);
}

Task<Duration> Precopy::poll_guest() {
  note_starvation();
  co_await renew_throttle();
  tell_progress(pages_.count_due(), /*bulk_done=*/false);
  if (has_begun_ && preparer_.may_check_behind())
    check_beside_first_pass(with_content(pages_.count_due()));
  const guest::PageTracker& tracker = guest_.tracker();
  const Duration interval = std::clamp(kPollIntervalPerScanCost * tracker.scan_cost(),
                                       kMinPollInterval, kMaxPollInterval);
  if (now() - tracker.scanned_at() >= interval) co_await guest_.scan(Priority::kNormal);
  co_return kMinPollInterval;
}

void Precopy::check_beside_first_pass(size_t pages_left) {
  const guest::MemoryVerifier& verifier = parts_.verifier;
  const PrecopyPolicy::FirstPass pass{pages_with_content_ - pages_left, pages_left, now() - began_};
  const bool counts_reads =
      verifier.can_check_chunks() &&
      (verifier.has_quiesced() || policy_.should_quiesce_early(pass, time_to_read_writes(1s)));
  // The pass will check what it has yet to send, or has on its way.
  size_t to_read = verifier.pages_to_read_ahead();
  if (counts_reads) to_read -= std::min(to_read, pages_left + pages_.in_offers().count());
  if (PrecopyPolicy::should_check_ahead(pass, to_read)) {
    check_ahead();
  } else if (counts_reads) {
    preparer_.check_behind(take_chunks_behind());
  }
}

// Those with content that the first pass has left far behind since the last call.
std::vector<guest::PageRange> Precopy::take_chunks_behind() {
  std::vector<guest::PageRange> chunks;
  while (pages_checked_behind_ + guest::kPagesBehindTransfer < pages_passed_) {
    const PageNumber begin = (first_page_ + pages_checked_behind_) % guest_.pages();
    const PageNumber end = std::min(begin + kPagesInChunk, guest_.pages());
    if (pages_.in_offers().find_from(begin, end) != page::PageSet::npos) break;
    if (!guest_.table().is_zero(begin, end)) chunks.push_back({begin, end});
    pages_checked_behind_ += end - begin;
  }
  return chunks;
}

// A second quiet stop is made now, if at all, so that the last rounds do not wait for it.
void Precopy::check_ahead() {
  if (!preparer_.may_check_behind()) return;
  const Duration read_time = forecast_.time_to_read(guest_.tracker().reported().count());
  if (parts_.verifier.has_quiesced() &&
      policy_.is_worth_another_stop(read_time, time_to_read_writes(kEndOfMove))) {
    preparer_.quiesce_again();
  }
  preparer_.check_ahead();
}

// How long a pause would read the pages that the guest writes in that time.
Duration Precopy::time_to_read_writes(Duration of) const {
  return forecast_.time_to_read(guest_.dirty_bytes_per_second() * to_seconds(of) / kPageSize);
}

// Chunks of zeros are due too until they have been passed over, which takes no time.
size_t Precopy::with_content(size_t pages_due) const {
  const size_t empty = guest_.pages() - pages_with_content_;
  const size_t empty_and_due = empty - std::min<size_t>(empty, pages_.counts().zero());
  return std::min(pages_due - std::min(pages_due, empty_and_due), pages_with_content_);
}

void Precopy::tell_progress(size_t pages_left, bool bulk_done) const {
  proto::MoveProgress progress;
  progress.set_id(move_);
  progress.set_share_left(1.0F * with_content(pages_left) / pages_with_content_);
  progress.set_bulk_done(bulk_done);
  progress.set_awaits_destination(awaits_destination_);
  progress.set_wire_bytes(parts_.destination.wire_bytes());
  progress.set_is_silent(parts_.destination.is_silent());
  progress.set_slowdown(parts_.stats.slowdown());
  progress.set_throttle(departing_.slowdown().throttle_at(now()));
  progress.set_write_bytes_per_second(guest_.dirty_bytes_per_second());
  progress.set_uplink_wait_seconds(to_seconds(parts_.pacer.waited()));
  parts_.add_progress_of_files(progress);
  parts_.host.member.tell_progress(progress);
}

void Precopy::set_urgency(AskGrant::Urgency urgency) {
  parts_.pacer.set_urgency(urgency);
  pages_.set_can_wait(urgency == AskGrant::BULK);
  pages_.set_in_pause(urgency == AskGrant::PAUSED);
  // A heavy writer's rounds can fill the processors, and must not delay another guest's pause.
  pages_.set_priority(urgency == AskGrant::PAUSED ? Priority::kUrgent : Priority::kNormal);
}

}  // namespace gangway::move
