#include "move/source_move.h"

#include <spdlog/spdlog.h>

#include "move/commit.h"
#include "move/guest_pages.h"

namespace gangway::move {
namespace {

using proto::AskGrant;
using proto::MoveRecord;
using Step = PrecopyPolicy::Step;

// A moving guest is scanned often, to tell hot pages from cold, but for about 1% of one core.
constexpr Duration kMinPollInterval = 150ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr int kPollIntervalPerScanCost = 100;
// A round that might be the last must not queue behind other moves, since the pause will not.
constexpr size_t kMaxPagesInUrgentRound = 1024;

// A move that has taken this long is not aborted at its first late pause, since the next attempt
// would take as long again.
constexpr Duration kWorthKeeping = 3s;
constexpr int kMaxCancellations = 3;

// Between the rounds that are sent while a hypervisor is on its way to the pause.
constexpr Duration kApproachInterval = 30ms;

}  // namespace

SourceMove::SourceMove(ledger::FencedLedgerClient& ledger, rack::Member& member,
                       std::shared_ptr<guest::LocalGuest> local_guest, proto::MoveOrder order,
                       dedup::SentLog& sent_log,
                       std::weak_ptr<transfer::SenderContext>& sender_context)
    : ledger_(ledger),
      member_(member),
      sent_log_(sent_log),
      sender_context_(sender_context),
      guest_(std::move(local_guest)),
      order_(std::move(order)),
      label_(fmt::format("guest={} drain={} move={:016x}", order_.guest(), order_.gang(),
                         order_.id())),
      handover_(ledger.self(), order_.guest(), MoveId{order_.id()}, guest_->instance()) {}

Task<ledger::RunDecision> SourceMove::run() {
  gang_ = co_await member_.gang(order_.gang());
  budget_.emplace(std::chrono::microseconds(order_.max_pause_us() > 0 ? order_.max_pause_us()
                                                                      : gang_.max_pause_us()));
  budget_->charge_quiet_stop(earlier_stops_);
  policy_.emplace(*budget_, guest_->bytes(), order_.id());
  const auto record =
      co_await ledger_.retry_until_answered(ledger::open_request(order_, guest_->instance()));
  // A hostile leader may repeat the id of an open move, in an order that names another destination.
  if (!record || record->move().id() != order_.id() ||
      record->move().destination() != order_.destination()) {
    throw Error(Error::kConflict, "the ledger would not open the move");
  }

  opened_ = true;
  ticket_key_ = record->move().ticket_key();
  core_transfers_ = sent_log_.open_move(order_);
  spdlog::debug("opened: {}", label_);
  guest_->leaving = true;
  const Semaphore::Permit permit = co_await guest_->lock();
  verifier_.emplace(*guest_, ordered_doubt(gang_, record->move()));
  if (const auto error = co_await try_await(transfer())) {
    fail(error->kind() == Error::kNoRoom ? MoveRecord::NO_ROOM : MoveRecord::FAULT, *error);
  }
  if (preparer_ && co_await preparer_->wait_for_quiet_stop()) paused_at_ = now();
  if (handover_.local_decision() == ledger::RunDecision::kRun) co_await resume();
  if (redirect_) co_await open_successor();
  if (pages_ && !handover_.has_sent_root() && !redirect_) co_await pages_->wind_down();
  // The connection stays open meanwhile, or the destination might abort first, for a wrong reason.
  const ledger::RunDecision decision = co_await ledger_.await_outcome(handover_);
  if (decision == ledger::RunDecision::kRun) co_await resume();
  if (pages_) co_await pages_->finish();
  if (preparer_) co_await preparer_->finish();
  // A pass that was under way may have made the hypervisor ready once more.
  if (decision == ledger::RunDecision::kRun) co_await resume();
  if (decision != ledger::RunDecision::kRun && handover_.has_sent_root())
    co_await check_paused_copy();
  guest_->leaving = false;
  close_stats(decision);
  if (decision == ledger::RunDecision::kKeep)
    co_return co_await report_check(ledger_, *guest_, MoveId{order_.id()}, stats_);
  co_await report_stats(ledger_, MoveId{order_.id()}, stats_);
  if (decision == ledger::RunDecision::kRun && paused_at_)
    throw Error(Error::kFailed, "the guest could not be resumed");
  co_return decision;
}

void SourceMove::cancel(std::string reason) {
  fail(MoveRecord::CANCELLED, Error(Error::kConflict, "{}", reason));
}

bool SourceMove::redirect(std::shared_ptr<Redirect> redirect) {
  if (!opened_ || failure_ || paused_at_ || handover_.has_sent_root()) return false;
  redirect_ = std::move(redirect);
  cancel("it could not go on to " + redirect_->order.destination());  // unless the ledger agrees
  return true;
}

void SourceMove::follow(const Redirect& redirect) { earlier_stops_ = redirect.quiet_stops; }

// A page that is on its way must arrive first, or it would have to cross the core again. If the
// successor is not opened, this move is aborted as any other.
Task<> SourceMove::open_successor() {
  redirect_->quiet_stops = budget_->quiet_stops();
  if (paused_at_ || (pages_ && !co_await pages_->stop_sending())) co_return;
  const auto record = co_await ledger_.retry_until_answered(
      ledger::open_request(redirect_->order, guest_->instance()));
  was_redirected_ = record && record->move().id() == redirect_->order.id();
}

void SourceMove::fail(MoveRecord::AbortCause abort_cause, const Error& error) {
  handover_.give_up(abort_cause, error.what());
  if (!failure_) failure_ = error;
  if (pages_) pages_->fail(error);
}

Task<> SourceMove::transfer() {
  began_ = now();
  co_await refuse_if_unmovable();
  co_await refuse_if_pause_cannot_fit();
  co_await connect();
  co_await guest_->scan(Priority::kNormal);
  co_await with_periodic(send_cold_pages(), [&] { return poll_guest(); });
  for (;;) {
    co_await with_periodic(converge(), [&] { return poll_guest(); });
    const bool worth_keeping =
        now() - began_ >= kWorthKeeping && stats_.cancelled_pause_us_size() < kMaxCancellations;
    if (co_await switch_over(worth_keeping)) co_return;
  }
}

Task<> SourceMove::refuse_if_unmovable() {
  std::string reason =
      co_await blocking().run([&] { return guest_->vmm().why_unmovable(); }, Priority::kUrgent);
  if (reason.empty() && ask_for_veto) reason = co_await ask_for_veto();
  if (reason.empty()) co_return;
  const Error error(Error::kConflict, "{}", reason);
  fail(MoveRecord::UNMOVABLE, error);
  throw Error(error);
}

Task<> SourceMove::refuse_if_pause_cannot_fit() {
  forecast_ = co_await PauseForecast::make(*guest_, *verifier_);
  if (forecast_.shortest <= budget_->limit()) co_return;
  const Duration suggested = DowntimeBudget::suggest_limit(forecast_.shortest);
  stats_.set_suggested_pause_us(to_microseconds(suggested));
  const std::string cause =
      verifier_->doubt() ? ", since all its memory must be read (" + *verifier_->doubt() + ")" : "";
  const Error error(
      Error::kFailed,
      "its pause would have been longer than {}: at least {}{}; --max-pause {}ms would do",
      format_duration(budget_->limit()), format_duration(forecast_.shortest), cause,
      suggested / 1ms);
  fail(MoveRecord::PAUSE, error);
  throw Error(error);
}

Task<Duration> SourceMove::poll_guest() {
  co_await set_throttle(throttle_);
  const size_t left = pages_->count_due();
  tell_progress(left, /*bulk_done=*/false);
  if (policy_->should_check_ahead(guest_->pages() - left, left, now() - began_)) {
    preparer_->check_ahead();
  }
  const guest::PageTracker& tracker = guest_->tracker();
  const Duration interval = std::clamp(kPollIntervalPerScanCost * tracker.scan_cost(),
                                       kMinPollInterval, kMaxPollInterval);
  if (now() - tracker.scanned_at() >= interval) co_await guest_->scan(Priority::kNormal);
  co_return kMinPollInterval;
}

void SourceMove::tell_progress(size_t pages_left, bool bulk_done) const {
  proto::MoveProgress progress;
  progress.set_id(order_.id());
  progress.set_share_left(1.0F * pages_left / guest_->pages());
  progress.set_bulk_done(bulk_done);
  progress.set_uplink_wait_seconds(to_seconds(pacer_->waited()));
  member_.tell_progress(progress);
}

Task<> SourceMove::connect() {
  connection_ = co_await member_.network().dial(order_.destination(), order_.destination_address());
  pacer_ = rack::Pacer::attach(member_, *connection_);
  pacer_->set_move(order_.id());
  pages_ = std::make_shared<transfer::PageSender>(as_source(guest_), gang_, ticket_key_, member_,
                                                  connection_, core_transfers_, sender_context_);
  connection_->session = std::weak_ptr(pages_);
  preparer_.emplace(*guest_, *verifier_, *budget_, *pages_, *connection_);
  if (failure_) throw Error(*failure_);

  proto::BeginMove begin;
  begin.set_id(order_.id());
  begin.set_guest(order_.guest());
  begin.set_zero_chunks(
      transfer::write_bitmap(co_await compute().run([&] { return guest_->zero_chunks(); })));
  begin.set_offer(co_await blocking().run([&] { return departure().begin(); }));
  set_urgency(AskGrant::CATCHING_UP);
  const auto begun = co_await connection_->call<proto::MoveBegun>(begin);
  co_await blocking().run([&] { departure().accept(begun.answer()); });
  set_urgency(AskGrant::BULK);
  spdlog::debug("began: {}", label_);
}

// Sends the pages that were hashed in advance first. Meanwhile the scans show which of the other
// pages are hot.
Task<> SourceMove::send_cold_pages() {
  const size_t first = first_chunk(order_.id(), *guest_) * page::DigestTable::kPagesInChunk;
  const auto go_round = [&](transfer::PageSender::Filter chosen) -> Task<> {
    co_await pages_->send([&](PageNumber page) { return page >= first && chosen(page); });
    co_await pages_->send([&](PageNumber page) { return page < first && chosen(page); });
  };
  co_await go_round([&](PageNumber page) { return !guest_->is_stale(page); });
  co_await go_round([&](PageNumber page) { return !guest_->tracker().is_hot(page); });
  preparer_->check_ahead();
  tell_progress(pages_->count_due(), /*bulk_done=*/true);
  co_await pages_->all_accepted();
  stats_.set_rounds(1);
  spdlog::debug("sent the cold pages: {}", label_);
}

Task<> SourceMove::converge() {
  set_urgency(AskGrant::CATCHING_UP);
  co_await guest_->scan(Priority::kUrgent);
  for (;;) {
    preparer_->refresh();
    const PrecopyPolicy::Round round = co_await send_round();
    const Step step = policy_->after_round(round);
    if (step == Step::kSwitchOver) co_return co_await prepay_for_pause(round.left);
    if (step == Step::kQuiesce) preparer_->quiesce_again();
    if (step == Step::kGiveUp) {
      const Duration needed = policy_->final_pages_time();
      fail(MoveRecord::PAUSE,
           Error(
               Error::kFailed,
               "even when fully throttled, its last pages would take {}; --max-pause {}ms would do",
               format_duration(needed), DowntimeBudget::suggest_limit(needed + needed / 2) / 1ms));
      throw Error(*failure_);
    }
    if (policy_->throttle() != throttle_) co_await set_throttle(policy_->throttle());
    if (step != Step::kWait) continue;

    const Duration delay = std::min(policy_->delay(round), kMinPollInterval);
    preparer_->refresh();
    co_await (preparer_->is_running() ? preparer_->wait_for_pass(now() + delay) : sleep(delay));
  }
}

// A guest with many pages left needs several grants anyway, and would write more meanwhile.
Task<> SourceMove::prepay_for_pause(size_t pages_left) {
  constexpr size_t kSmallMessageBytes = 32 * kKiB;  // and the pages that are written until then
  constexpr Duration kMaxWait = 100ms;
  if (pages_left > kMaxPagesInUrgentRound) co_return;
  co_await pacer_->prepay(kSmallMessageBytes + pages_left * kPageSize / 2, now() + kMaxWait);
}

Task<PrecopyPolicy::Round> SourceMove::send_round() {
  const bool urgent = pages_->count_due() <= kMaxPagesInUrgentRound;
  pages_->set_priority(urgent ? Priority::kUrgent : Priority::kNormal);
  const Time began = now();
  const guest::PageTracker& tracker = guest_->tracker();
  const bool skip_hot =
      policy_->should_skip_hot_pages(pages_->count_due(), tracker.count_hot_and_stale());
  const size_t sent =
      co_await pages_->send([&](PageNumber page) { return !skip_hot || !tracker.is_hot(page); });
  co_await pages_->all_accepted();
  const Duration took = now() - began;
  co_await guest_->scan(Priority::kUrgent);
  stats_.set_rounds(stats_.rounds() + 1);

  const size_t left = pages_->count_due();
  spdlog::debug("round of {} pages in {}, {} left: {}", sent, format_duration(took), left, label_);
  const bool prepared = preparer_->is_ready(began);
  co_return PrecopyPolicy::Round{
      .sent = sent,
      .took = took,
      .left = left,
      .written_per_second = guest_->dirty_bytes_per_second() / kPageSize,
      .left_at_cap = pages_->time_at_cap(left),
      .read_time = forecast_.time_to_read(prepared ? verifier_->pages_to_read_in_pause() : 0),
      .reads_all = verifier_->doubt().has_value(),
      .prepared = prepared,
      .now = now()};
}

Task<> SourceMove::set_throttle(double share) {
  if (share == 0 && throttle_ == 0) co_return;
  if (stats_.throttled() == 0) {
    stats_.set_throttle_reason(fmt::format("it wrote {}/s, faster than its move could send",
                                           format_bytes(guest_->dirty_bytes_per_second())));
  }
  stats_.set_throttled(std::max(stats_.throttled(), share));
  throttle_ = share;
  co_await blocking().run([&] { departure().set_throttle(share); });
}

// A hypervisor may need time to come to its pause. Rounds go on meanwhile, or the pause would have
// to send all that the guest writes until then.
Task<> SourceMove::approach_pause() {
  const auto approach = [&] { return departure().approach_pause(now() + kApproachInterval); };
  while (!(paused_at_ = co_await blocking().run(approach, Priority::kUrgent))) {
    co_await set_throttle(throttle_);
    co_await send_round();
  }
}

// Returns false if the pause would have been too long, and the guest runs again.
Task<bool> SourceMove::switch_over(bool keep_move_if_late) {
  if (failure_) throw Error(*failure_);
  GANGWAY_CHECK(!preparer_->is_running());  // a quiet stop would resume the guest
  const auto error = co_await try_await(approach_pause());
  if (!paused_at_) paused_at_ = now();  // it may have stopped, and must be resumed
  if (error) throw Error(*error);
  set_urgency(AskGrant::PAUSED);
  const Error overrun(Error::kFailed, "its pause would have been longer than {}",
                      format_duration(budget_->limit()));

  Switchover switchover(*guest_, *verifier_, *pages_, *connection_);
  if (co_await switchover.stop_and_copy(*paused_at_, budget_->cancel_at(*paused_at_))) {
    co_await finalize(switchover, overrun);
    co_return true;
  }

  if (!keep_move_if_late) fail(MoveRecord::PAUSE, overrun);
  co_await resume();
  set_urgency(AskGrant::CATCHING_UP);
  co_await switchover.wind_down();
  *stats_.mutable_pause() = switchover.stats();
  if (switchover.was_slow_to_read_all(budget_->limit()) && ++slow_reads_ > kMaxCancellations) {
    guest_->missed_limit = {budget_->limit(), now()};
  }
  if (paused_at_) fail(MoveRecord::FAULT, Error(Error::kFailed, "the guest could not be resumed"));
  if (failure_) throw Error(*failure_);
  spdlog::warn("cancelled a switchover: {}: {}", overrun.what(), label_);
  spdlog::debug("its times were {}: {}", stats_.pause().ShortDebugString(), label_);
  stats_.add_cancelled_pause_us(stats_.pause_us());
  stats_.clear_pause_us();
  budget_->after_cancellation(switchover.pages_were_late());
  policy_->after_cancellation(now());
  preparer_->start_over();
  co_return false;
}

// Sends the root, after which only the ledger may let the guest run here again.
Task<> SourceMove::finalize(Switchover& switchover, const Error& overrun) {
  const auto final_message = co_await switchover.make_finalize();
  proto::PauseStats& times = *stats_.mutable_pause() = switchover.stats();
  times.set_quiet_stop_us(to_microseconds(budget_->quiet_stops()));
  if (!handover_.mark_root_sent()) throw Error(*failure_);
  const Time deadline = budget_->abort_at(*paused_at_);
  try {
    const auto finalized = co_await connection_->call_with<proto::Finalized>(
        final_message.body, final_message.payload, deadline - now());
    stats_.set_pause_us(pause_so_far_us());
    times.set_resumed_us(to_microseconds(now() - *paused_at_));
    times.set_destination_verified_us(times.root_sent_us() + finalized.body.verified_us());
    *times.mutable_destination() = bounded(finalized.body.verification());
  } catch (const Error&) {
    if (now() >= deadline) fail(MoveRecord::PAUSE, overrun);
    throw;
  }
}

uint64_t SourceMove::pause_so_far_us() const {
  return to_microseconds(now() - *paused_at_ + budget_->quiet_stops());
}

// The guest runs at the destination. If this instance differs from what was sent, the evidence was
// wrong.
Task<> SourceMove::check_paused_copy() {
  if (verifier_->doubt()) co_return;
  const size_t differing = (co_await verifier_->check_all()).size();
  stats_.mutable_pause()->set_pages_wrongly_unread(differing);
  if (differing == 0) co_return;
  spdlog::error("a broken promise: {} pages that its pause did not read had changed: {}", differing,
                label_);
}

Task<> SourceMove::resume() {
  const auto error = co_await try_await(blocking().run(
      [&] {
        if (throttle_ > 0) departure().set_throttle(0);
        departure().cancel();
        if (paused_at_) guest_->vmm().resume();
      },
      Priority::kUrgent));
  if (error) co_return spdlog::error("resuming {}: {}", label_, error->what());
  if (paused_at_) stats_.set_pause_us(pause_so_far_us());
  paused_at_.reset();
  throttle_ = 0;
}

void SourceMove::set_urgency(AskGrant::Urgency urgency) {
  pacer_->set_urgency(urgency);
  // A heavy writer's rounds can fill the processors, and must not delay another guest's pause.
  pages_->set_priority(urgency == AskGrant::PAUSED ? Priority::kUrgent : Priority::kNormal);
}

void SourceMove::close_stats(ledger::RunDecision decision) {
  if (paused_at_ && stats_.pause_us() == 0) stats_.set_pause_us(pause_so_far_us());
  if (pages_) {
    *stats_.mutable_pages() = pages_->counts();
    stats_.set_saw_failure(pages_->saw_failure());
  }
  if (was_redirected_) {
    spdlog::info("redirected to {}: {}", redirect_->order.destination(), label_);
  } else if (decision == ledger::RunDecision::kRun || (failure_ && !handover_.has_sent_root())) {
    spdlog::warn("aborted: {}: {}", failure_ ? failure_->what() : "by another", label_);
  } else {
    spdlog::info("moved to {} in {} rounds, paused for {} ms: {}", order_.destination(),
                 stats_.rounds(), stats_.pause_us() / 1000, label_);
  }
}

}  // namespace gangway::move
