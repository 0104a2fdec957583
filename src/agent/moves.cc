#include "agent/moves.h"

#include <spdlog/spdlog.h>

#include "agent/disks/running_disks.h"
#include "net/silence.h"
#include "replication/keys_and_peers.h"

namespace gangway::agent {

using ledger::RunDecision;

constexpr uint64_t kMinFreeDisk = 8 * kMiB;
constexpr Duration kMaxWaitForSpilled = 10s;
constexpr Duration kAskAgain = 100ms;

// Repeats a step of a move's start that got no answer. This host may be cut off for a while, which
// the move's source outwaits.
static Task<> despite_silence(const net::Network& network, net::ConnectionPtr source,
                              std::function<Task<>()> step) {
  const Time deadline = now() + net::kOutwaitedTimeouts * network.failure_timeout();
  for (;; co_await sleep(kAskAgain)) {
    const auto error = co_await try_await(step());
    if (!error) co_return;
    if (error->kind() != Error::kUnknown || !source->is_open() || now() >= deadline)
      throw Error(*error);
  }
}

Task<> Moves::leave(move::SourceMove& move, std::string guest, Instance instance) {
  const auto steps = [&]() -> Task<RunDecision> {
    co_await move.open();
    const auto lock = co_await instance->lock_to_leave();
    co_await move.transfer();
    co_await move.learn_outcome();
    if (!move.may_be_handed_over()) co_return co_await move.report_abort();
    co_await move.check_instance();
    spdlog::debug("checked its copy: guest={}", guest);
    co_return co_await move.report_check();
  };
  const RunDecision decision = co_await await_decision(guest, steps());
  if (decision == RunDecision::kRun) {
    instance->note_running();
    guests_.note_running(*instance);
  } else if (decision == RunDecision::kKeep) {
    reconciler_.watch_for_commit(guest);
  } else if (!instance->definition().has_libvirt()) {
    co_await guests_.destroy(instance);
  }
}

Task<> Moves::arrive(move::DestinationMove& move, Instance instance) {
  const auto steps = [&]() -> Task<RunDecision> {
    co_await move.await_root();
    co_return co_await move.take_over();
  };
  const RunDecision decision = co_await await_decision(instance->name(), steps());
  const bool is_domain = instance->definition().has_libvirt();
  if (decision == RunDecision::kEnd) {
    if (is_domain) reconciler_.reconcile_soon(instance->name());
    co_return co_await guests_.destroy(instance);
  }
  GANGWAY_CHECK(decision == RunDecision::kRun);  // only a source keeps an instance paused
  instance->note_running();
  guests_.note_running(*instance);
  if (is_domain) {
    bool is_settled = false;
    if (co_await try_await(domains_->settle_files(instance->name()), is_settled))
      reconciler_.reconcile_soon(instance->name());
    if (!is_settled) reconciler_.watch_for_commit(instance->name());
    co_return;
  }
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
  const auto error = co_await try_await(send_locked(*slot, *redirect));
  if (!order.uuid().empty()) reconciler_.reconcile_soon(order.guest());  // to settle its move file
  if (error) throw Error(*error);
  co_return proto::MoveEnded();
}

Task<> Moves::send_locked(GuestReconciler::Slot& slot, const move::Redirect& redirect) {
  const proto::MoveOrder& order = redirect.order;
  spdlog::debug("ordered: guest={}", order.guest());
  std::optional<DomainMoves::Leaving> domain;
  std::vector<Instance> instances;
  if (order.uuid().empty()) {
    if (!reconciler_.is_awaiting_commit(order.guest())) instances = guests_.of(order.guest());
  } else if (domains_ != nullptr) {
    domain = co_await domains_->prepare_to_leave(order);
    instances = {guests_.domain(order.uuid())};
  }
  if (instances.size() != 1 || !instances[0]->has_run_here() || instances[0]->vmm().is_held()) {
    reconciler_.reconcile_soon(order.guest());
    throw Error(Error::kNotFound, "the guest is not running on this host");
  }
  const Instance& instance = instances[0];
  guests_.note_move(*instance, MoveId{order.id()});
  move::SourceMove sender(host_, instance, order, guests_.directory_of(instance->instance()),
                          redirect.quiet_stops);
  slot.move = {order.id(), std::bind_front(&move::SourceMove::cancel, &sender), &sender};
  std::optional<FileSender> local_files;
  std::optional<RunningDisks> disks;
  if (domain) {
    local_files.emplace(disks_->parts(), order, domain->found.definition, [&] {
      sender.check_not_failed();
      if (disks && disks->has_ended()) throw Error(Error::kConflict, "the move has ended");
      // Its move file would keep it from being started until all its files were copied.
      if (!instance->vmm().is_alive()) throw Error(Error::kNotFound, "the guest has stopped");
    });
    if (const auto& described = domain->found.definition.libvirt(); described.has_local_disks()) {
      sender.disks =
          &disks.emplace(disks_->parts(), *local_files, instance->vmm().departure(), order,
                         described, std::bind_front(&move::SourceMove::abort, &sender));
    }
    sender.send_files = [&]() -> Task<> {
      co_await local_files->send([&]() -> Task<> {
        if (disks) co_await disks->send();
      });
      if (disks) co_await domains_->check_same_local_files(*domain);
    };
    sender.count_files = [&](proto::PageCounts& counts) { local_files->add_to(counts); };
    sender.add_progress_of_files = [&](auto& progress) { local_files->add_to(progress); };
    *sender.domain.mutable_definition() = domain->found.definition;
    sender.domain.set_saved(domain->found.saved.SerializeAsString());
    sender.ask_for_veto = [&] {
      return domains_->fence_source(order, *domain, instance->instance());
    };
    sender.before_root = [&]() -> Task<> {
      co_await domains_->check_unchanged(*domain);
      if (domain->found.definition.libvirt().local_files().empty()) co_return;
      co_await blocking().run(local_files->check_of_read_files(), Priority::kUrgent);
    };
    if (const auto& use = domain->nova) {
      sender.on_resumed = use->note_arrival;
      use->cancel = slot.move->cancel;
      if (!use->reason.empty()) sender.cancel(use->reason);
    }
  }
  const auto error = co_await try_await(leave(sender, order.guest(), instance));
  if (disks) co_await disks->end();
  if (error) throw Error(*error);
}

Task<proto::MoveBegun> Moves::receive(proto::BeginMove request, net::ConnectionPtr source) {
  if (!is_ready || source->has_state())
    throw Error(Error::kConflict, "the guest is not ready for a move");
  source->state<MoveId>() = MoveId(request.id());
  std::optional<proto::GuestRecord> record;
  co_await despite_silence(host_.member.network(), source, [&]() -> Task<> {
    record = co_await confirm_arrival(host_.ledger, request.guest(), MoveId{request.id()},
                                      source->peer().name);
  });
  if (record->definition().has_libvirt() && domains_ == nullptr)
    throw Error(Error::kNoRoom, "the destination has no libvirt");
  if (const std::string fault = vault_.disk().fault(); !fault.empty())
    throw Error(Error::kNoRoom, "the destination's vault disk has failed: {}", fault);
  co_await dedup_.free_a_full_disk();
  if (vault_.free_bytes() < kMinFreeDisk)
    throw Error(Error::kNoRoom, "the destination's vault disk is full");

  const auto slot = reconciler_.slot_of(request.guest());
  if (slot->move) slot->move->cancel("a later move has been opened");
  auto lock = std::make_shared<Semaphore::Permit>(co_await slot->lock.acquire());
  GANGWAY_CHECK(!slot->move);
  const auto claim = std::make_shared<Inventory::Claim>();
  if (record->definition().has_libvirt()) {
    *claim = co_await domains_->prepare_to_arrive(*record);
  } else {
    co_await destroy_leftovers(*record, request.guest());
  }
  std::shared_ptr<dedup::DedupSession> session;
  co_await despite_silence(host_.member.network(), source, [&]() -> Task<> {
    const std::string& gang = record->move().gang();
    co_await host_.member.gang_of_drain(gang);
    session = co_await dedup_.session(gang, guest::isolated_tenant_of(record->definition()));
    co_await replication::unlock(vault_, host_.ledger.unfenced(), gang);
  });
  session->writer();
  if (record->definition().has_libvirt()) {
    session->cache().note_arrival(record->definition().memory_bytes(), request.intake());
    // What an earlier daemon's page cache has spilled is nowhere else, and would cross again.
    co_await session->logs_loaded(now() + kMaxWaitForSpilled);
  }
  std::shared_ptr<move::ArrivingPages> pages;
  const auto take_pages = [&](std::unique_ptr<move::GuestSink> sink) {
    pages = std::make_shared<move::ArrivingPages>(host_, session, source, *record, std::move(sink));
    source->state<std::weak_ptr<move::ArrivingPages>>() = pages;
  };
  if (request.pages() > 0 && guests_.could_take(record->definition(), request.pages())) {
    // To clear its table would hold up the pauses of other guests.
    take_pages(co_await blocking().run(
        [&] { return std::make_unique<move::GuestSink>(record->definition(), request.pages()); }));
    source->tell(proto::TakesOffers());
  }
  Instance local_guest;
  std::shared_ptr<move::DestinationMove> receiver;
  proto::MoveBegun begun;
  std::shared_ptr<ArrivingDisks> disks;
  const auto begin = [&]() -> Task<> {
    if (const auto& domain = record->definition().libvirt();
        domain.has_local_disks() && !domain.local_files().empty()) {
      disks = std::make_shared<ArrivingDisks>(disks_->parts(), disks_->files_of(*record), *record);
      co_await disks->before_start();
    }
    local_guest = co_await make_instance(*record, request.offer(), disks.get(), source);
    guests_.note_life(*local_guest, *record);
    if (!pages) take_pages(std::make_unique<move::GuestSink>(local_guest));
    receiver = std::make_shared<move::DestinationMove>(
        host_, pages, local_guest, record->move(), guests_.directory_of(local_guest->instance()));
    receiver->disks = disks;
    begun = receiver->begin(request.zero_chunks());
  };
  if (const auto error = co_await try_await(begin())) {
    if (pages) pages->stop();
    if (pages) pages->end();
    if (disks && !domains_->has_file_of(request.id())) co_await disks->discard();
    if (local_guest) reconciler_.reconcile_soon(request.guest());
    if (record->definition().has_libvirt())
      co_await try_await(domains_->remove_placeholder(record->definition().libvirt().uuid()));
    throw Error(*error);
  }
  slot->move = {request.id(), std::bind_front(&move::DestinationMove::cancel, receiver)};
  spawn("receiving " + request.guest(),
        [this, slot, lock, claim, local_guest, receiver]() -> Task<> {
          const Semaphore::Permit pass = std::move(*lock);
          const Inventory::Claim claimed = std::move(*claim);
          co_await arrive(*receiver, local_guest);
        });
  co_return begun;
}

Task<Moves::Instance> Moves::make_instance(const proto::GuestRecord& record, std::string offer,
                                           ArrivingDisks* disks, net::ConnectionPtr source) {
  proto::GuestDefinition definition = record.definition();
  if (definition.has_libvirt()) definition.mutable_libvirt()->set_sender(record.owner());
  Instance instance;
  proto::MoveFile file;
  std::optional<Error> error;
  TaskGroup both;
  both.start([&]() -> Task<> {
    instance = co_await guests_.create(definition, instance_made_by(MoveId{record.move().id()}),
                                       guest::Start::kEmpty, {}, std::move(offer));
  });
  both.start([&]() -> Task<> {
    const auto fetch = [&]() -> Task<> { file = co_await domains_->file_from(record); };
    if (definition.has_libvirt())
      error = co_await try_await(despite_silence(host_.member.network(), source, fetch));
  });
  co_await both.join();
  spdlog::debug("started empty: guest={}", definition.name());
  if (!definition.has_libvirt()) co_return instance;
  const auto define = [&]() -> Task<> {
    if (disks != nullptr) co_await disks->take_names_back();
    auto check_headers = co_await domains_->fence_destination(std::move(file));
    if (disks != nullptr) disks->check_headers = std::move(check_headers);
  };
  if (!error) error = co_await try_await(define());
  if (!error) co_return instance;
  reconciler_.reconcile_soon(definition.name());
  co_await guests_.destroy(instance);
  // That reconciliation would abort the move too, but without the reason.
  const Error failure(error->kind(), "its destination cannot define it: {}", error->what());
  proto::ChangeGuest abort =
      ledger::abort_request(definition.name(), MoveId{record.move().id()}, failure.what());
  if (error->kind() == Error::kNoRoom)
    abort.mutable_abort()->set_abort_cause(proto::MoveRecord::NO_ROOM);
  co_await try_await(host_.ledger.ask(std::move(abort)));
  throw Error(failure);
}

// Any instance of this guest that is here belongs to an earlier move, or to this move under an
// earlier daemon.
Task<> Moves::destroy_leftovers(const proto::GuestRecord& record, const std::string& guest) {
  co_await guests_.adopt_rest(guest);
  co_await guests_.end_spare_namesakes(record, host_.ledger);
  if (guests_.runs_namesake_of(record))
    throw Error(Error::kConflict, "the destination runs another guest of the same name");
  for (const auto& local_guest : guests_.of(guest)) {
    if (ledger::may_run(record, host_.ledger.self(), local_guest->instance()) !=
            RunDecision::kEnd ||
        local_guest->has_run_here() || record.instance() == local_guest->instance()) {
      reconciler_.reconcile_soon(guest);
      throw Error(Error::kConflict, "the destination already has an instance of that guest");
    }
    co_await guests_.destroy(local_guest);
  }
}

}  // namespace gangway::agent
