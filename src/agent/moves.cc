#include "agent/moves.h"

#include "replication/keys_and_peers.h"

namespace gangway::agent {

using ledger::RunDecision;

constexpr uint64_t kMinFreeDisk = 8 * kMiB;

Task<> Moves::leave(move::SourceMove& move, Instance instance) {
  const auto steps = [&]() -> Task<RunDecision> {
    co_await move.open();
    const auto lock = co_await instance->lock_to_leave();
    co_await move.transfer();
    co_await move.learn_outcome();
    if (!move.may_be_handed_over()) co_return co_await move.report_abort();
    co_await move.check_instance();
    co_return co_await move.report_check();
  };
  const RunDecision decision = co_await await_decision(instance->name(), steps());
  if (decision == RunDecision::kRun) {
    instance->note_running();
    guests_.note_running(*instance);
  } else if (decision == RunDecision::kKeep) {
    reconciler_.watch_for_commit(instance->name());
  } else if (instance->definition().has_libvirt()) {
    co_await reconciler_.reconcile_domain(instance->name());  // its definition must go too
  } else {
    co_await guests_.destroy(instance);
  }
}

Task<> Moves::arrive(move::DestinationMove& move, Instance instance) {
  const auto steps = [&]() -> Task<RunDecision> {
    co_await move.await_root();
    co_return co_await move.take_over();
  };
  const RunDecision decision = co_await await_decision(instance->name(), steps());
  if (decision == RunDecision::kEnd) {
    co_await guests_.destroy(instance);
    if (instance->definition().has_libvirt())
      domains_->forget_arrival(instance->definition().libvirt(), instance->instance());
    co_return;
  }
  GANGWAY_CHECK(decision == RunDecision::kRun);  // only a source keeps an instance paused
  instance->note_running();
  guests_.note_running(*instance);
  // A domain's definition must follow it, before the commit.
  if (instance->definition().has_libvirt()) co_await reconciler_.reconcile_domain(instance->name());
  if (instance->retired()) co_return;
  co_await move.sync_image();
  if (!co_await move.report_synced()) reconciler_.reconcile_soon(instance->name());
}

// After these steps nothing can cancel the move. If they fail, the guest is left to the reconciler.
Task<RunDecision> Moves::await_decision(std::string guest, Task<RunDecision> steps) {
  RunDecision decision = RunDecision::kWait;
  const auto error = co_await try_await(std::move(steps), decision);
  const auto slot = reconciler_.slot_of(guest);
  GANGWAY_CHECK(slot->move.has_value());
  slot->move.reset();
  if (!error) co_return decision;
  reconciler_.reconcile_soon(guest);
  throw Error(*error);
}

// ---- Before a move begins

// QEMU frees an unplugged DIMM some time after libvirt has dropped it, so a domain may have been
// taken up with a block that it no longer has. This then throws, until the new view is reconciled.
Task<> Moves::refresh_memory(std::string guest) {
  const auto instances = guests_.of(guest);
  if (instances.size() != 1 || !instances[0]->definition().has_libvirt()) co_return;
  guest::Vmm& vmm = instances[0]->vmm();
  if (vmm.is_held() || !instances[0]->has_run_here() || reconciler_.is_awaiting_commit(guest))
    co_return;
  bool is_stale = false;
  co_await try_await(blocking().run([&] { return vmm.has_other_memory(); }), is_stale);
  if (!is_stale) co_return;
  co_await guests_.adopt_again(instances[0]);
  reconciler_.reconcile_soon(guest);
  throw Error(Error::kNotFound, "its memory has changed, so its move must be ordered again");
}

Task<proto::MoveEnded> Moves::send(proto::MoveOrder order) {
  const auto slot = reconciler_.slot_of(order.guest());
  const auto redirect = std::make_shared<move::Redirect>(order);
  // A new leader repeats the orders that are running, and learns of them from this reply.
  const bool is_repeated = slot->move && slot->move->id == order.id();
  const bool is_successor = order.replaces() != 0 && !is_repeated;
  if (is_successor) {
    if (!slot->move || slot->move->id != order.replaces() || slot->move->source == nullptr ||
        !slot->move->source->redirect(redirect)) {
      throw Error(Error::kConflict, "its move cannot be redirected just now");
    }
    slot->has_successor = true;
  } else if (slot->move && !is_repeated) {
    reconciler_.reconcile_soon(order.guest());
  }
  const Semaphore::Permit lock = co_await slot->lock.acquire();
  if (is_successor) slot->has_successor = false;
  GANGWAY_CHECK(!slot->move);
  if (!is_successor) co_await refresh_memory(order.guest());
  const auto local_guests = guests_.of(order.guest());
  if (local_guests.size() != 1 || !local_guests[0]->has_run_here() ||
      local_guests[0]->vmm().is_held() || reconciler_.is_awaiting_commit(order.guest())) {
    reconciler_.reconcile_soon(order.guest());
    throw Error(Error::kNotFound, "the guest is not running on this host");
  }
  guests_.note_move(*local_guests[0], MoveId{order.id()});
  move::SourceMove sender(host_, local_guests[0], order,
                          guests_.directory_of(local_guests[0]->instance()), redirect->quiet_stops);
  slot->move = {order.id(), std::bind_front(&move::SourceMove::cancel, &sender), &sender};
  if (local_guests[0]->definition().has_libvirt()) {
    sender.ask_for_veto = [&] { return domains_->why_it_must_stay(local_guests[0], order); };
    sender.before_root = [&] { return domains_->check_unchanged(local_guests[0]); };
  }
  const auto error = co_await try_await(leave(sender, local_guests[0]));
  if (domains_ != nullptr) domains_->note_move_ended(order.id());
  if (error) throw Error(*error);
  co_return proto::MoveEnded();
}

Task<proto::MoveBegun> Moves::receive(proto::BeginMove request, net::ConnectionPtr source) {
  if (!is_ready || source->has_state())
    throw Error(Error::kConflict, "the guest is not ready for a move");
  source->state<MoveId>() = MoveId(request.id());
  const auto record = co_await host_.ledger.confirm(request.guest());
  if (!record || !record->has_move() || record->move().id() != request.id() ||
      record->move().destination() != host_.member.name() ||
      record->owner() != source->peer().name) {
    throw Error(Error::kDenied, "the ledger has no such move from {} to here", source->peer().name);
  }
  if (record->definition().has_libvirt() && domains_ == nullptr)
    throw Error(Error::kNoRoom, "the destination has no libvirt");
  if (const std::string fault = vault_.disk().fault(); !fault.empty())
    throw Error(Error::kNoRoom, "the destination's vault disk has failed: {}", fault);
  if (vault_.free_bytes() < kMinFreeDisk)
    throw Error(Error::kNoRoom, "the destination's vault disk is full");

  const auto slot = reconciler_.slot_of(request.guest());
  if (slot->move) slot->move->cancel("a later move has been opened");
  auto lock = std::make_shared<Semaphore::Permit>(co_await slot->lock.acquire());
  GANGWAY_CHECK(!slot->move);
  co_await guests_.adopt_rest(request.guest());
  co_await guests_.end_spare_namesakes(*record, host_.ledger);
  if (guests_.runs_namesake_of(*record))
    throw Error(Error::kConflict, "the destination runs another guest of the same name");
  co_await destroy_leftovers(*record, request.guest());
  if (record->definition().has_libvirt()) {
    const std::string taken = co_await domains_->reconciler().why_uuid_is_taken(*record);
    if (!taken.empty()) throw Error(Error::kConflict, "{}", taken);
  }
  const auto session = co_await dedup_.session(record->move().gang());
  co_await replication::unlock(vault_, host_.ledger.unfenced(), record->move().gang());
  session->writer();
  const InstanceId instance = instance_made_by(MoveId{request.id()});
  if (record->definition().has_libvirt())
    co_await domains_->note_arrival(record->definition(), instance);
  proto::GuestDefinition definition = record->definition();
  if (definition.has_libvirt()) definition.mutable_libvirt()->set_sender(record->owner());
  Instance local_guest;
  if (const auto error = co_await try_await(
          guests_.create(definition, instance, guest::Start::kEmpty, {}, request.offer()),
          local_guest)) {
    // A directory that is still there is an earlier daemon's, and so may be a copy.
    if (definition.has_libvirt() && !std::filesystem::exists(guests_.directory_of(instance)))
      domains_->forget_arrival(definition.libvirt(), instance);
    throw Error(*error);
  }
  guests_.note_life(*local_guest, *record);
  std::shared_ptr<move::DestinationMove> receiver;
  try {
    receiver = std::make_shared<move::DestinationMove>(
        host_, session, local_guest, source, record->move(), guests_.directory_of(instance));
  } catch (const Error&) {
    reconciler_.reconcile_soon(request.guest());
    throw;
  }
  const proto::MoveBegun begun = receiver->begin(request.zero_chunks());
  slot->move = {request.id(), std::bind_front(&move::DestinationMove::cancel, receiver)};
  spawn("receiving " + request.guest(), [this, slot, lock, local_guest, receiver]() -> Task<> {
    const Semaphore::Permit pass = std::move(*lock);
    co_await arrive(*receiver, local_guest);
  });
  co_return begun;
}

// Any instance of this guest that is here belongs to an earlier move, or to this move under an
// earlier daemon.
Task<> Moves::destroy_leftovers(const proto::GuestRecord& record, const std::string& guest) {
  for (const auto& local_guest : guests_.of(guest)) {
    if (ledger::may_run(record, host_.ledger.self(), local_guest->instance()) !=
            RunDecision::kEnd ||
        local_guest->has_run_here() || record.instance() == local_guest->instance() ||
        (local_guest->definition().has_libvirt() &&
         (domains_ == nullptr || !domains_->has_arrived(*local_guest)))) {
      reconciler_.reconcile_soon(guest);
      throw Error(Error::kConflict, "the destination already has an instance of that guest");
    }
    co_await guests_.destroy(local_guest);
  }
}

}  // namespace gangway::agent
