#include "move/destination_move.h"

#include <spdlog/spdlog.h>

#include "move/loading.h"
#include "move/pause_note.h"
#include "move/phase.h"
#include "transfer/wire.h"
#include "vault/unwritten.h"

namespace gangway::move {
namespace {

using net::Allow;
using net::Call;
using transfer::move_of;

constexpr Duration kLivenessInterval = 100ms;
constexpr Duration kCheckBehindInterval = 100ms;

}  // namespace

std::string first_resume(guest::Vmm& vmm) {
  std::string refusal = vmm.resume_arrival();
  if (refusal.empty() || !vmm.is_alive() || vmm.forbid_resume()) return refusal;
  return vmm.resume_arrival();  // others may have resumed it since
}

DestinationMove::DestinationMove(Host& host, std::shared_ptr<ArrivingPages> arriving,
                                 std::shared_ptr<guest::LocalGuest> local_guest,
                                 const proto::OpenedMove& move, Path directory)
    : host_(host),
      guest_(std::move(local_guest)),
      arriving_(std::move(arriving)),
      directory_(std::move(directory)),
      verifier_(*guest_, ordered_doubt(pages_.session()->gang(), move)),
      handover_(host.ledger.self(), guest_->name(), move_that_made(guest_->instance()),
                guest_->instance()) {}

void DestinationMove::route(net::Router& router) {
  const auto route = [&]<typename Reply, typename Request>(
                         Task<Reply> (DestinationMove::*handler)(const Request&)) {
    router.on<Request>(Allow::kHosts, [handler](auto& request, Call& call) -> Task<Reply> {
      const auto receiver = move_of<DestinationMove>(call);
      co_return co_await std::invoke(handler, receiver, request);
    });
  };
  router.on<proto::Offer>(Allow::kHosts, [](auto& offer, Call& call) -> Task<proto::Accepted> {
    if (const auto take = call.connection->state<transfer::OfferTaker>())
      co_return co_await take(offer);
    const auto arriving = move_of<ArrivingPages>(call);
    const auto begun = call.connection->state<std::weak_ptr<DestinationMove>>().lock();
    co_return co_await (begun ? begun->accept(offer) : arriving->accept(offer));
  });
  route(&DestinationMove::prepare);
  route(&DestinationMove::take_read_turn);
  route(&DestinationMove::check_in_pause);
  route(&DestinationMove::cancel_switchover);
  route(&DestinationMove::note_latched);
  router.on<proto::StatePiece>(Allow::kHosts, [](auto& piece, Call& call) -> Task<proto::Done> {
    const auto receiver = move_of<DestinationMove>(call);
    if (receiver->phase_ != Phase::kChecked)
      throw Error(Error::kInvalid, "a StatePiece arrived in the wrong phase of the move");
    co_await receiver->state_.add(piece, call.payload);
    co_return proto::Done();
  });
  router.on<proto::Finalize>(Allow::kHosts, [](auto& root, Call& call) -> Task<proto::Finalized> {
    const auto receiver = move_of<DestinationMove>(call);
    co_return co_await receiver->finalize(root, call.payload);
  });
}

// ---- The steps

proto::MoveBegun DestinationMove::begin(std::string zero_chunks) {
  if (!sink_.is_attached()) populating_.start(arriving_->attach(guest_));
  source_->state<std::weak_ptr<DestinationMove>>() = weak_from_this();
  populating_.start([arriving = arriving_, local_guest = guest_,
                     zero_chunks = std::move(zero_chunks)]() -> Task<> {
    // The cache may have borrowed this guest's memory.
    co_await arriving->receiver().session()->cache().wait_for_room();
    const auto is_begun = [&](guest::PageRange chunk) {
      return !arriving->sink().table().is_zero(chunk.begin, chunk.end);
    };
    co_await local_guest->prefault(transfer::read_bitmap(zero_chunks, local_guest->chunks()),
                                   first_chunk(local_guest->instance(), *local_guest), is_begun);
  });
  checks_behind_ = guest_->pages() > 2 * guest::kPagesBehindTransfer;
  if (checks_behind_)
    checking_behind_.start([self = shared_from_this()] { return self->check_behind_the_pages(); });
  spawn("watching a move's source", [source = source_, weak = weak_from_this()]() -> Task<> {
    const std::string reason = co_await source->watch();
    if (const auto self = weak.lock()) self->cancel("lost the source: " + reason);
  });
  proto::MoveBegun begun;
  begun.set_answer(guest_->vmm().arrival().answer());
  return begun;
}

Task<> DestinationMove::await_root() {
  const auto may_ask = [&] { return handover_.has_sent_root() || handover_.has_given_up(); };
  while (!co_await changed_.until(may_ask, now() + kLivenessInterval)) {
    if (sink_.has_failed()) cancel("the guest's new instance has died");
    source_->outwait_silence(phase_ != Phase::kFinalizing);
    if (!source_->is_unheard()) continue;
    turn_.reset();  // the source has cancelled its pause, but cannot say so
    cpu_lifted_.reset();
  }
  advance(step_, Step::kReceiving, Step::kDeciding);
}

Task<ledger::RunDecision> DestinationMove::take_over() {
  guest_->note_pause(guest::LocalGuest::Pause::kForMove);
  const Time asked = now();
  ledger::RunDecision decision = co_await ledger_.await_outcome(handover_);
  store_wait_ = now() - asked;
  std::optional<Error> error;
  if (decision == ledger::RunDecision::kRun) error = co_await try_await(start_guest(), decision);
  if (!handover_.has_sent_root()) source_->tell(proto::MoveAborted());
  if (decision == ledger::RunDecision::kEnd) report_received();
  arriving_->end();
  advance(step_, Step::kDeciding, Step::kDecided);
  turn_.reset();
  cpu_lifted_.reset();
  if (disks) disks->set_paused(false);
  changed_.notify();
  if (error) throw Error(*error);
  co_return decision;
}

// The source may have died with its statistics. A failure is ignored.
void DestinationMove::report_received() {
  proto::ReportMoveStats report;
  report.set_id(handover_.move());
  *report.mutable_received() = pages_.received();
  spawn("reporting an aborted move's pages", [&ledger = ledger_.unfenced(), report]() -> Task<> {
    co_await try_await(ledger.send_stats(report));
  });
}

// The coordinator gives a lost guest back to its source only if its image is restorable. That a
// guest has not written to its disks is known only here.
Task<ledger::RunDecision> DestinationMove::start_guest() {
  guest::Vmm& vmm = guest_->vmm();
  const auto finish = [&]() -> std::string {
    const bool has_died = !vmm.is_alive() && guest::writes_to_disk(guest_->definition());
    return has_died ? "its instance died before it ran" : vmm.finish_arrival();
  };
  const auto resume = [&] {
    PauseNote::renew(directory_);
    return first_resume(vmm);
  };
  const auto name_disks = [&]() -> Task<std::string> {
    const auto error = disks ? co_await try_await(disks->give_names()) : std::nullopt;
    co_return error ? error->what() : "";
  };
  std::string why_not = co_await name_disks();
  if (why_not.empty()) why_not = co_await blocking().run(finish, Priority::kUrgent);
  if (why_not.empty()) {
    // QEMU may just have opened them again, and got a file that has taken their place.
    why_not = co_await name_disks();
    if (!why_not.empty() && !co_await blocking().run([&] { return vmm.forbid_resume(); }))
      why_not.clear();
  }
  if (why_not.empty()) why_not = co_await blocking().run(resume, Priority::kUrgent);
  started_ = vmm.resumed_at().value_or(now());
  PauseNote::end(directory_, started_);
  if (why_not.empty()) co_return ledger::RunDecision::kRun;

  spdlog::warn("it goes back to its source: {}: guest={}", why_not, guest_->name());
  co_await blocking().run([&] { vmm.destroy(); }, Priority::kUrgent);
  if (disks) co_await try_await(disks->take_names_back());
  co_await ledger_.retry_until_answered(
      ledger::arrival_request(ledger_.self(), guest_->name(), guest_->instance(),
                              proto::ChangeGuest::Report::NEVER_RAN, now() - root_sent_, why_not));
  co_return ledger::RunDecision::kEnd;
}

Task<> DestinationMove::sync_image() {
  try {
    std::vector<std::string> hosts = co_await pages_.image().sync();
    vault::remove_unwritten(directory_);
    synced_hosts_ = std::move(hosts);
  } catch (const Error& error) {
    spdlog::warn("the image must be saved by repair: {}: guest={}", error.what(), guest_->name());
  }
  advance(step_, Step::kDecided, Step::kSynced);
}

Task<bool> DestinationMove::report_synced() {
  advance(step_, Step::kSynced, Step::kReported);
  proto::ChangeGuest change =
      ledger::synced_request(ledger_.self(), guest_->name(), handover_.move(), synced_hosts_);
  change.mutable_synced()->set_held_us(to_microseconds(started_ - root_sent_));
  const auto error = co_await try_await(ledger_.retry_until_answered(change));
  co_return !error && !synced_hosts_.empty();
}

void DestinationMove::cancel(std::string reason) {
  handover_.give_up(proto::MoveRecord::FAULT, std::move(reason));
  pages_.stop();
  changed_.notify();
}

// ---- The source's calls

Task<proto::Accepted> DestinationMove::accept(const proto::Offer& offer) {
  if (phase_ == Phase::kFinalizing)
    throw Error(Error::kInvalid, "an offer arrived in the wrong phase of the move");
  // An offer whose pages were dropped fails its check. Its repeat would bring them all again.
  if (sink_.has_failed()) cancel("the guest's new instance has died");
  return pages_.accept(offer);
}

Task<proto::Prepared> DestinationMove::prepare(const proto::Prepare& request) {
  co_await changed_.until([&] { return phase_ != Phase::kCancelling; });
  if (phase_ != Phase::kPrecopy || std::exchange(preparing_, true)) {
    throw Error(Error::kInvalid, "a Prepare arrived in the wrong phase of the move");
  }
  proto::Prepared prepared;
  // No guest is paused for a move that the store could not decide.
  const auto try_the_store = [&]() -> Task<> {
    const Time began = now();
    const auto record = co_await ledger_.retry_until_answered(
        ledger::confirm_request(guest_->name()), ledger::Urgent::kYes);
    if (!record || record->move().id() != guest_->instance()) {
      throw Error(Error::kConflict, "the move has been aborted");
    }
    prepared.set_transaction_us(to_microseconds(now() - began));
    prepared.set_verify_full(record->move().verify_full());
    if (prepared.verify_full()) verifier_.note_doubt(kAfterBrokenPromise);
  };
  const auto prepare_all = [&]() -> Task<> {
    // To protect memory that is still being filled would cost a fault for each of its pages.
    if (request.check_only()) co_await verifier_.inspect(Priority::kNormal);
    if (request.check_only() && verifier_.can_check_chunks()) co_return;
    co_await stop_checking_behind();
    if (request.check_only()) co_return co_await check_ahead();
    guest_->vmm().arrival().expect_pause();
    co_await populating_.join();
    TaskGroup all;
    all.start(check_ahead());
    if (has_image_) all.start(pages_.image().prepare());
    all.start(try_the_store());
    co_await all.join();
  };
  const auto error = co_await try_await(prepare_all());
  preparing_ = false;
  if (error) throw Error(*error);
  prepared.set_core_wait_us(to_microseconds(host_.member.core_wait));
  prepared.set_clock_ns(now().time_since_epoch() / 1ns);
  co_return prepared;
}

// A failure is left for the next check to meet.
Task<> DestinationMove::check_behind_the_pages() {
  guest::FilledChunks filled(guest::kPagesBehindTransfer, pages_.in_offers());
  const auto is_over = [&] { return !checks_behind_ || handover_.has_given_up(); };
  while (!co_await changed_.until(is_over, now() + kCheckBehindInterval)) {
    if (sink_.is_attached() && co_await try_await(verifier_.check_filled_chunks(filled))) break;
  }
}

Task<> DestinationMove::stop_checking_behind() {
  checks_behind_ = false;
  changed_.notify();
  return checking_behind_.join();
}

// A page that differs is read again in the pause, and repaired then if it still does.
Task<> DestinationMove::check_ahead() {
  co_await verifier_.check_arrived_pages();
  co_await guest_->table().prepare_root(Priority::kNormal);
}

Task<proto::ReadTurnTaken> DestinationMove::take_read_turn(const proto::TakeReadTurn&) {
  turn_ = host_.full_reads.try_take_turn();
  proto::ReadTurnTaken reply;
  reply.set_taken(turn_ != nullptr);
  co_return reply;
}

Task<proto::Verification> DestinationMove::check_in_pause(const proto::Pausing&) {
  if (phase_ != Phase::kPrecopy || preparing_ || checking_behind_.running() > 0)
    throw Error(Error::kInvalid, "a Pausing arrived in the wrong phase of the move");
  phase_ = Phase::kChecking;
  state_.clear();
  check_began_ = now();
  cpu_lifted_.emplace();
  if (disks) disks->set_paused(true);
  const auto error = co_await try_await(verifier_.check_before_loading());
  check_ended_ = now();
  verifier_.set_cancelled(false);
  if (phase_ == Phase::kCancelling) phase_ = Phase::kPrecopy;
  if (phase_ == Phase::kChecking) phase_ = error ? Phase::kPrecopy : Phase::kChecked;
  changed_.notify();
  if (error) throw Error(*error);
  co_return describe(verifier_);
}

Task<proto::SwitchoverCancelled> DestinationMove::cancel_switchover(
    const proto::CancelSwitchover&) {
  if (phase_ == Phase::kChecking) {
    check_ended_ = now();
    phase_ = Phase::kCancelling;
    verifier_.set_cancelled(true);
  } else if (phase_ == Phase::kChecked) {
    phase_ = Phase::kPrecopy;
  } else {
    throw Error(Error::kInvalid, "there is no switchover to cancel");
  }
  turn_.reset();
  cpu_lifted_.reset();
  if (disks) disks->set_paused(false);
  proto::SwitchoverCancelled reply;
  reply.set_read_us(to_microseconds(check_ended_ - check_began_));
  co_return reply;
}

Task<proto::Done> DestinationMove::note_latched(const proto::Latched&) {
  is_source_latched_ = true;
  changed_.notify();
  co_return proto::Done();
}

Task<proto::Finalized> DestinationMove::finalize(const proto::Finalize& final_message,
                                                 Buffer packed_state) {
  if (phase_ != Phase::kChecked || !pages_.is_idle() || pages_.is_broken() ||
      !sink_.is_attached()) {
    throw Error(Error::kInvalid, "a Finalize arrived in the wrong phase of the move");
  }
  if (sink_.has_failed()) throw Error(Error::kFailed, "the guest's new instance has died");
  if (handover_.has_given_up()) throw Error(Error::kConflict, "the move is over");
  phase_ = Phase::kFinalizing;
  const Time began = now(), sent_at(final_message.sent_at_ns() * 1ns);
  root_sent_ = final_message.sent_at_ns() > 0 ? std::clamp(sent_at, check_began_, began) : began;
  PauseNote{handover_.move(), root_sent_}.write(directory_);
  const std::string device_state = co_await state_.finish(final_message, std::move(packed_state));
  proto::Image image;
  TaskGroup both;
  both.start([&]() -> Task<> { image = co_await finish_image(device_state); });
  both.start(verify(final_message, device_state));
  co_await both.join();
  co_await changed_.until([&] {
    return !final_message.before_latch() || is_source_latched_ || handover_.has_given_up();
  });
  if (disks && !handover_.has_given_up()) co_await disks->accept();

  proto::Finalized finalized;
  finalized.set_verified_us(to_microseconds(now() - began));
  *finalized.mutable_verification() = describe(verifier_);

  image.set_root(final_message.root());
  image.set_memory_bytes(guest_->bytes());
  image.set_restorable(!guest::writes_to_disk(guest_->definition()));
  if (!handover_.verified(std::move(image), pages_.received()))
    throw Error(Error::kConflict, "the move is over");
  changed_.notify();
  co_await changed_.until([&] { return step_ >= Step::kDecided; });
  finalized.set_store_us(to_microseconds(store_wait_));
  co_return finalized;
}

// The image then outlives this daemon, although no disk has been waited for.
Task<proto::Image> DestinationMove::finish_image(const std::string& device_state) {
  proto::Image image;
  if (!has_image_) {
    const auto hash = [&] { return vault::digest_of(device_state); };
    image.set_device_state_digest(co_await compute().run(hash, Priority::kUrgent));
    co_return image;
  }
  image = co_await pages_.image().finish(device_state);
  const auto frames = pages_.image().unwritten();
  co_await blocking().run([&] { vault::save_unwritten(directory_, frames); }, Priority::kUrgent);
  co_return image;
}

Task<> DestinationMove::verify(const proto::Finalize& final_message,
                               const std::string& device_state) {
  std::string refusal;
  TaskGroup both;
  both.start([&]() -> Task<> {
    const page::Digest root =
        co_await guest_->table().root(as_bytes(device_state), Priority::kUrgent);
    if (as_text(root.bytes) != final_message.root()) {
      throw Error(Error::kCorrupt, "its root differs from the source's");
    }
  });
  both.start([&]() -> Task<> {
    refusal = co_await load_onto_checked_memory(*guest_, verifier_, pages_, device_state);
  });
  co_await both.join();
  if (refusal.empty()) co_return;
  // The source would ask for an abort too, with another cause.
  handover_.give_up(proto::MoveRecord::DEVICE_WROTE, refusal);
  changed_.notify();
  co_await changed_.until([&] { return step_ >= Step::kDecided; });
  throw Error(Error::kFailed, "{}", refusal);
}

}  // namespace gangway::move
