#include "move/source_move.h"

#include <spdlog/spdlog.h>

#include "dedup/tenant_secrets.h"
#include "move/guest_pages.h"
#include "move/loading.h"
#include "move/phase.h"
#include "move/recovery.h"
#include "move/wind_down.h"

namespace gangway::move {
namespace {

using ledger::RunDecision;
using proto::AskGrant;
using proto::MoveRecord;

// A move that has taken this long is not aborted at its first late pause, since the next attempt
// would take as long again.
constexpr Duration kWorthKeeping = 3s;
constexpr int kMaxCancellations = 3;
// For quick rounds, once a domain has been stopped in vain (journal/late-pauses.md).
constexpr Duration kWaitBeforeSecondStop = 10s;
constexpr Duration kWaitBeforeLastStop = 1min;
constexpr int kMaxSlowReads = 1;  // a second shows that it was no accident
// In place of kAbortPatience. A move is redirected because its destination is slow.
constexpr Duration kRedirectPatience = 1min;
constexpr Duration kBetweenReportsOfFiles = 150ms;
constexpr Duration kBetweenResumes = 1s;
// Loading, Finish and the resume take 30 ms on an idle host, and 50 ms on a busy one.
constexpr Duration kStartOfDomain = 40ms;

}  // namespace

SourceMove::Opened::Opened(guest::LocalGuest& guest, proto::Gang gang,
                           const proto::OpenedMove& move, Duration max_pause, double max_slowdown,
                           proto::MoveStats& stats, const Path& directory)
    : gang(std::move(gang)),
      ticket_key(move.ticket_key()),
      budget(max_pause),
      verifier(guest, ordered_doubt(this->gang, move)),
      departing(guest, budget, max_slowdown, stats, directory) {}

SourceMove::SourceMove(Host& host, std::shared_ptr<guest::LocalGuest> local_guest,
                       proto::MoveOrder order, Path directory, Duration earlier_stops)
    : host_(host),
      guest_(std::move(local_guest)),
      order_(std::move(order)),
      label_(fmt::format("guest={} drain={} move={:016x}", order_.guest(), order_.gang(),
                         order_.id())),
      directory_(std::move(directory)),
      earlier_stops_(earlier_stops),
      handover_(host.ledger.self(), order_.guest(), MoveId{order_.id()}, guest_->instance()) {}

// ---- The steps

Task<> SourceMove::open() {
  proto::Gang gang = co_await host_.member.gang_of_drain(order_.gang());
  const auto record = co_await ask_to_open(order_);
  // A hostile leader may repeat the id of an open move, in an order that names another destination.
  if (!record || record->move().id() != order_.id() ||
      record->move().destination() != order_.destination()) {
    throw Error(Error::kConflict, "the ledger would not open the move");
  }
  if (const std::string tenant(guest_->isolated_tenant()); !tenant.empty())
    gang = co_await dedup::terms_for(host_.member.permissions(), order_.gang(), tenant);
  if (!guest_->definition().has_libvirt()) handover_.set_life(record->first_instance());
  if (guest_->definition().has_libvirt()) handover_.set_has_move_file();
  const std::chrono::microseconds max_pause(order_.max_pause_us() > 0 ? order_.max_pause_us()
                                                                      : gang.max_pause_us());
  stats_.set_max_pause_us(max_pause.count());
  opened_ = std::make_unique<Opened>(*guest_, gang, record->move(), max_pause, max_slowdown(),
                                     stats_, directory_);
  opened_->budget.charge_quiet_stop(earlier_stops_);
  if (guest_->definition().has_libvirt()) opened_->budget.expect_start(kStartOfDomain);
  core_transfers_ = host_.sent_log.open_move(order_);
  spdlog::debug("opened: {}", label_);
  advance(phase_, Phase::kOpening, Phase::kPrecopy);
}

Task<std::optional<proto::GuestRecord>> SourceMove::ask_to_open(const proto::MoveOrder& order) {
  proto::ChangeGuest change = ledger::open_request(order, guest_->instance());
  change.mutable_open()->MergeFrom(domain);
  return ledger_.retry_until_answered(std::move(change));
}

Task<> SourceMove::transfer() {
  GANGWAY_CHECK(phase_ == Phase::kPrecopy);
  if (const auto error = co_await try_await(send_pages_and_root())) {
    // The news of a destination's abort may overtake its reason.
    if (failure_ && !redirect_ && precopy_ && precopy_->awaits_destination()) failure_ = error;
    abort(*error);
  }
  co_await leaving_early_.join();
  GANGWAY_CHECK(handover_.has_sent_root() || handover_.has_given_up());
  phase_ = Phase::kDeciding;
}

// The pre-copy's tasks use this object, so they must end before anything is thrown.
Task<> SourceMove::learn_outcome() {
  const auto error = co_await try_await(await_decision());
  if (precopy_) {
    co_await pages_->finish();
    co_await precopy_->preparer().finish();
    // Its last pass may have made the hypervisor ready once more.
    if (decision_ == RunDecision::kRun) co_await opened_->departing.resume();
  }
  if (error) throw Error(*error);
  close_stats();
  const bool has_gone = decision_ != RunDecision::kRun && handover_.has_sent_root();
  advance(phase_, Phase::kDeciding, has_gone ? Phase::kHandedOver : Phase::kAborted);
}

// A guest whose root has not been sent runs again at once. Any other waits for the ledger's answer.
Task<> SourceMove::await_decision() {
  DepartingGuest& departing = opened_->departing;
  if (precopy_) precopy_->end_turns();
  if (precopy_ && co_await precopy_->preparer().wait_for_quiet_stop())
    departing.note_may_be_paused();
  if (handover_.local_decision() == RunDecision::kRun) co_await departing.resume();
  const auto ask = [&]() -> Task<> {
    if (redirect_) co_await try_await(open_successor());  // the ledger may refuse a leader's order
    if (!handover_.has_sent_root() && !redirect_) co_await let_pages_arrive(kAbortPatience);
    // The connection stays open meanwhile, or the destination might abort first, for a wrong
    // reason.
    decision_ = co_await ledger_.await_outcome(handover_, &store_has_record_);
  };
  // The resume has failed if libvirtd was down, and that may be back long before the store.
  const auto resume_again = [&]() -> Task<Duration> {
    if (handover_.local_decision() == RunDecision::kRun && departing.is_paused())
      co_await departing.resume();
    co_return kBetweenResumes;
  };
  co_await with_periodic(ask(), resume_again);
  if (decision_ == RunDecision::kRun) co_await departing.resume();
}

Task<RunDecision> SourceMove::report_abort() {
  advance(phase_, Phase::kAborted, Phase::kReported);
  co_await report_stats();
  if (decision_ == RunDecision::kRun && opened_->departing.is_paused()) {
    throw Error(Error::kFailed, "the guest could not be resumed");
  }
  co_return decision_;
}

// If any page differs from what was sent, the pause's evidence was wrong.
Task<> SourceMove::check_instance() {
  const auto found = co_await opened_->verifier.check_all();
  const size_t differing = found ? found->size() : 0;
  if (differing > 0) {
    spdlog::error("a broken promise: {} pages had changed unseen by its pause: guest={}", differing,
                  guest_->name());
  }
  const std::optional<uint64_t> on_disks = disks != nullptr ? co_await disks->check() : 0;
  if (found && (on_disks || differing > 0)) check_ = MoveRecord::CHECKED;
  stats_.mutable_pause()->set_pages_wrongly_unread(differing + on_disks.value_or(0));
  advance(phase_, Phase::kHandedOver, Phase::kChecked);
}

Task<RunDecision> SourceMove::report_check() {
  advance(phase_, Phase::kChecked, Phase::kReported);
  proto::ChangeGuest change = ledger::checked_request(order_.guest(), handover_.move(), check_);
  *change.mutable_checked()->mutable_stats() = stats_;
  const auto record = co_await ledger_.retry_until_answered(change);
  forget_owed_check(directory_);
  if (record && record->uncommitted().move().has_stats()) co_return decision_;
  // The move may have ended before the report arrived.
  co_await report_stats();
  const bool ended =
      record && handover_.is_about(*record) &&
      ledger::may_run(*record, ledger_.self(), guest_->instance()) == RunDecision::kEnd;
  co_return ended ? RunDecision::kEnd : decision_;
}

// For a move that has ended already. A failure is ignored.
Task<> SourceMove::report_stats() {
  proto::ReportMoveStats entry;
  entry.set_id(order_.id());
  *entry.mutable_stats() = stats_;
  co_await try_await(ledger_.unfenced().send_stats(entry));
}

// ---- The transfer

// Returns once the destination has answered the root.
Task<> SourceMove::send_pages_and_root() {
  const Time began = now();
  co_await refuse_if_unmovable();
  PauseForecast forecast = co_await refuse_if_pause_cannot_fit();
  const auto tell_progress = [this]() -> Task<Duration> {
    proto::MoveProgress progress;
    progress.set_id(order_.id());
    progress.set_share_left(1);
    add_progress_of_files(progress);
    if (progress.share_left() < 1) host_.member.tell_progress(progress);
    co_return kBetweenReportsOfFiles;
  };
  if (send_files) co_await with_periodic(send_files(), tell_progress);
  co_await guest_->tracker().start(guest::PageTracker::End::kSource);
  if (guest_->tracker().failure()) forecast = co_await refuse_if_pause_cannot_fit();
  co_await connect(forecast);
  co_await precopy_->begin(order_);
  co_await precopy_->send_first_round();
  for (;;) {
    const int cancelled = stats_.cancelled_pause_us_size();
    const bool is_domain = guest_->definition().has_libvirt();
    const bool may_cancel = cancelled + order_.stops_in_vain() + is_domain < kMaxCancellations;
    const bool is_last_stop = is_domain && !may_cancel;
    // That stop is kept for another move, at the end of the drain.
    if (is_last_stop && cancelled > 0) throw fail(MoveRecord::PAUSE, overrun());
    if (is_domain && cancelled + order_.stops_in_vain() > 0)
      precopy_->save_last_stop(is_last_stop ? kWaitBeforeLastStop : kWaitBeforeSecondStop);
    if (const auto why_not = co_await precopy_->converge()) {
      throw fail(
          max_slowdown() < SlowdownMeter::kNoLimit ? MoveRecord::SLOWDOWN : MoveRecord::PAUSE,
          *why_not);
    }
    const bool worth_keeping = now() - began >= kWorthKeeping || guest_->bytes() >= kGiB;
    if (co_await switch_over(may_cancel, worth_keeping)) co_return;
  }
}

Task<> SourceMove::refuse_if_unmovable() {
  std::string reason =
      co_await blocking().run([&] { return guest_->vmm().why_unmovable(); }, Priority::kUrgent);
  if (reason.empty() && ask_for_veto) reason = co_await ask_for_veto();
  if (!reason.empty()) throw fail(MoveRecord::UNMOVABLE, Error(Error::kConflict, "{}", reason));
}

Task<PauseForecast> SourceMove::refuse_if_pause_cannot_fit() {
  auto forecast = co_await PauseForecast::make(*guest_, opened_->verifier, host_.full_reads);
  co_await forecast.add_devices(*guest_, 0);  // the plan has counted the time at the cap
  co_await forecast.add_disks(*guest_);
  opened_->budget.expect_devices(forecast.devices);
  if (forecast.min_limit <= opened_->budget.limit()) co_return forecast;
  stats_.set_suggested_pause_us(to_microseconds(DowntimeBudget::suggest_limit(forecast.shortest)));
  throw fail(MoveRecord::PAUSE,
             forecast.refusal(opened_->budget.limit(), opened_->verifier.doubt()));
}

// The second try outwaits a silence of this host or of either rack, since it waits for the ledger
// and for a grant. If only the destination is silent, the guest is better off elsewhere.
Task<> SourceMove::connect(PauseForecast forecast) {
  const auto dial = [&] {
    return rack::Pacer::dial(host_.member, order_.destination_rack(), order_.destination(),
                             order_.destination_address(), [this] { return !failure_; });
  };
  if (co_await try_await(dial(), connection_)) {
    if (!failure_) co_await ask_to_open(order_);
    if (failure_) throw Error(*failure_);
    connection_ = co_await dial();
  }
  pacer_ = rack::Pacer::attach(host_.member, *connection_);
  pacer_->set_move(order_.id());
  pages_ = std::make_shared<transfer::PageSender>(
      as_source(guest_, opened_->verifier.read_log()), opened_->gang, opened_->ticket_key,
      host_.member, connection_, core_transfers_, host_.sender_context);
  connection_->state<std::weak_ptr<transfer::PageSender>>() = pages_;
  const Precopy::Parts parts{*guest_,
                             opened_->departing,
                             opened_->verifier,
                             opened_->budget,
                             *pages_,
                             *connection_,
                             *pacer_,
                             stats_,
                             host_,
                             disks,
                             add_progress_of_files};
  precopy_ = std::make_unique<Precopy>(parts, order_.id(), label_, forecast);
  if (failure_) throw Error(*failure_);
  connection_->outwait_silence(true);
  connection_->on_silence = [this] { precopy_->note_silence(); };
}

// ---- The pause

// Returns false if the pause would have been too long, and the guest runs again.
Task<bool> SourceMove::switch_over(bool may_cancel, bool worth_keeping) {
  if (failure_) throw Error(*failure_);
  advance(phase_, Phase::kPrecopy, Phase::kSwitchover);
  if (const auto error = co_await try_await(precopy_->approach_pause())) {
    opened_->departing.note_may_be_paused();
    throw Error(*error);
  }
  precopy_->set_urgency(AskGrant::PAUSED);
  if (disks != nullptr) disks->set_paused(true);
  const Time paused_at = opened_->departing.paused_at();
  // Until a domain's state is saved, its job's anchor resumes it if this daemon dies.
  if (!guest_->definition().has_libvirt()) opened_->departing.note_lasting_pause(order_.id());
  Switchover switchover(*guest_, opened_->verifier, *pages_, *connection_, disks);
  bool is_copied = false;
  const auto copy = [&]() -> Task<> {
    is_copied = co_await switchover.stop_and_copy(paused_at, opened_->budget.cancel_at(paused_at));
  };
  co_await with_periodic(copy(), [&] { return precopy_->prepay_in_pause(); });
  if (is_copied) {
    if (guest_->vmm().departure().has_full_channel()) {
      const Error error(Error::kFailed, "loading its devices would change its memory. {}",
                        kFullChannelAdvice);
      throw fail(MoveRecord::DEVICE_WROTE, error);
    }
    co_await finalize(switchover);
    co_return true;
  }
  if (!may_cancel) fail(MoveRecord::PAUSE, overrun());
  co_await cancel_switchover(switchover, worth_keeping);
  co_return false;
}

Task<> SourceMove::cancel_switchover(Switchover& switchover, bool worth_keeping) {
  DowntimeBudget& budget = opened_->budget;
  const Time paused_at = opened_->departing.paused_at();
  connection_->outwait_silence(!failure_);
  co_await opened_->departing.resume();
  precopy_->set_urgency(AskGrant::CATCHING_UP);
  co_await switchover.wind_down();
  *stats_.mutable_pause() = switchover.stats();
  log_pause();
  const bool was_silent = connection_->last_silent_at() > paused_at;
  if (!worth_keeping && !was_silent && switchover.was_answered())
    fail(MoveRecord::PAUSE, overrun());
  if (!was_silent) precopy_->after_late_pause(switchover.work_of_writes());
  const bool read_was_slow = switchover.slow_read() > budget.limit() / 2;
  if (read_was_slow && ++slow_reads_ > kMaxSlowReads) {
    host_.full_reads.last_slow(guest_->instance()) = {switchover.slow_read(), budget.limit(),
                                                      now()};
    fail(MoveRecord::PAUSE, overrun());
  }
  if (opened_->departing.is_paused()) {
    fail(MoveRecord::FAULT, Error(Error::kFailed, "the guest could not be resumed"));
  }
  // No throttle can shorten a silence, or a read, which also takes the cores from the final pages.
  return_to_precopy(switchover.pages_were_late() && !read_was_slow && !was_silent);
}

void SourceMove::return_to_precopy(bool pages_were_late) {
  if (failure_) throw Error(*failure_);
  spdlog::warn("cancelled a switchover: {}: {}", overrun().what(), label_);
  stats_.add_cancelled_pause_us(stats_.pause_us());
  stats_.clear_pause_us();
  opened_->budget.after_cancellation(pages_were_late);
  precopy_->after_cancellation();
  if (disks != nullptr) disks->set_paused(false);
  advance(phase_, Phase::kSwitchover, Phase::kPrecopy);
}

// Sends the root, after which only the ledger may let the guest run here again.
Task<> SourceMove::finalize(Switchover& switchover) {
  opened_->departing.note_saved();
  const Time paused_at = opened_->departing.paused_at();
  const Time deadline = opened_->budget.abort_at(paused_at);
  switchover.count_from(paused_at);
  if (guest_->definition().has_libvirt()) opened_->departing.note_lasting_pause(order_.id());
  note_owed_check(directory_, order_.id(), switchover.root(), switchover.state_digest());
  auto final_message = switchover.make_finalize();
  final_message.body.set_sent_at_ns(precopy_->preparer().destination_clock().nanoseconds_at(now()));
  proto::PauseStats& times = *stats_.mutable_pause() = switchover.stats();
  times.set_quiet_stop_us(to_microseconds(opened_->budget.quiet_stops()));
  const auto let_go = [&]() -> Task<> {
    if (disks != nullptr) co_await disks->send_last_round(deadline);
    if (before_root) co_await before_root();
    if (!handover_.mark_root_sent()) throw Error(*failure_);
  };
  try {
    const auto finalized = co_await switchover.send_root(final_message, let_go, deadline);
    opened_->departing.record_pause();
    times.set_resumed_us(to_microseconds(now() - paused_at));
    times.set_destination_verified_us(times.root_sent_us() + finalized.verified_us());
    times.set_store_us(std::min(finalized.store_us(), times.resumed_us()));
    *times.mutable_destination() = bounded(finalized.verification());
    if (on_resumed) on_resumed();
    log_pause();
  } catch (const Error& error) {
    // Each such refusal costs the guest a pause, so only a few other hosts are tried.
    if (error.kind() == Error::kNoRoom && guest_->definition().has_libvirt())
      fail(MoveRecord::HANDOVER_UNDONE, error);
    if (now() >= deadline) {
      precopy_->after_late_pause(switchover.work_of_writes());
      fail(MoveRecord::PAUSE, overrun());
    }
    throw;
  }
}

void SourceMove::log_pause() const {
  spdlog::debug("a pause's times were {}: {}", stats_.pause().ShortDebugString(), label_);
}

double SourceMove::max_slowdown() const {
  return order_.has_max_slowdown() ? order_.max_slowdown() : SlowdownMeter::kNoLimit;
}

Error SourceMove::overrun() const {
  return {Error::kFailed, "its pause would have been longer than {}",
          format_duration(opened_->budget.limit())};
}

// ---- Ending early

void SourceMove::cancel(std::string reason) {
  fail(MoveRecord::CANCELLED, Error(Error::kConflict, "{}", reason));
}

void SourceMove::abort(const Error& error) {
  fail(error.kind() == Error::kNoRoom ? MoveRecord::NO_ROOM : MoveRecord::FAULT, error);
}

bool SourceMove::redirect(std::shared_ptr<Redirect> redirect) {
  if (phase_ != Phase::kPrecopy || failure_) return false;
  // The successor's destination gets the definition that this move has saved.
  if (redirect->order.domain_digest() != order_.domain_digest()) return false;
  redirect_ = std::move(redirect);
  cancel("it could not go on to " + redirect_->order.destination());  // unless the ledger agrees
  if (precopy_ && precopy_->awaits_destination()) leaving_early_.start(stop_awaiting_destination());
  return true;
}

Task<> SourceMove::stop_awaiting_destination() {
  co_await let_pages_arrive(kRedirectPatience);
  if (precopy_->awaits_destination()) connection_->abandon_calls("it was redirected");
}

Task<bool> SourceMove::let_pages_arrive(Duration patience) {
  if (!pages_) co_return true;
  co_return co_await move::let_pages_arrive(host_.member, order_.id(), *pages_, *connection_,
                                            *pacer_, patience);
}

// If the successor is not opened, this move is aborted as any other.
Task<> SourceMove::open_successor() {
  redirect_->quiet_stops = opened_->budget.quiet_stops();
  if (opened_->departing.is_paused()) co_return;
  if (!co_await let_pages_arrive(kRedirectPatience)) co_return;
  const auto record = co_await ask_to_open(redirect_->order);
  was_redirected_ = record && record->move().id() == redirect_->order.id();
}

Error SourceMove::fail(MoveRecord::AbortCause abort_cause, const Error& error) {
  check_on_loop();
  handover_.give_up(abort_cause, error.what());
  if (!failure_) failure_ = error;
  if (pages_) pages_->fail(error);
  if (connection_) connection_->outwait_silence(false);
  return *failure_;
}

void SourceMove::close_stats() {
  if (opened_->departing.is_paused() && stats_.pause_us() == 0) opened_->departing.record_pause();
  if (pages_) {
    stats_.mutable_pages()->MergeFrom(pages_->counts());
    stats_.set_saw_failure(pages_->saw_failure());
    stats_.set_uplink_wait_us(to_microseconds(pacer_->waited()));
  }
  if (count_files) count_files(*stats_.mutable_pages());
  if (was_redirected_) {
    spdlog::info("redirected to {}: {}", redirect_->order.destination(), label_);
  } else if (decision_ == RunDecision::kRun || (failure_ && !handover_.has_sent_root())) {
    spdlog::warn("aborted: {}: {}", failure_ ? failure_->what() : "by another", label_);
  } else if (!store_has_record_) {
    spdlog::error("the store does not know how its move ended: {}", label_);
  } else {
    spdlog::info("moved to {} in {} rounds, paused for {} ms: {}", order_.destination(),
                 stats_.rounds(), stats_.pause_us() / 1000, label_);
  }
}

}  // namespace gangway::move
