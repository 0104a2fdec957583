#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include "agent/compression_trials.h"
#include "agent/cpu_limit.h"
#include "agent/examination.h"
#include "agent/survey.h"
#include "move/destination_move.h"
#include "move/source_move.h"
#include "rack/pacer.h"
#include "replication/service.h"

namespace gangway::agent {
namespace {

using net::Allow;
using net::Call;

// What one core sends or receives, with all the work of a move. The coordinator plans by it.
constexpr uint64_t kBytesPerCoreSecond = 30'000'000;
constexpr uint64_t kMinFreeDisk = 8 * kMiB;

dedup::Residents as_residents(const std::vector<std::shared_ptr<guest::LocalGuest>>& local_guests) {
  dedup::Residents residents;
  for (const auto& local_guest : local_guests) residents.push_back(move::as_resident(local_guest));
  return residents;
}

proto::HostRecord record_of(net::Network& network, const Settings& settings) {
  proto::HostRecord host;
  host.set_name(network.identity().name);
  host.set_rack(network.identity().rack);
  host.set_address(network.address());
  host.set_memory_bytes(settings.memory_bytes);
  host.set_boot_id(settings.boot_id);
  host.set_has_libvirt(!settings.guests.libvirt_uri.empty());
  return host;
}

}  // namespace

Agent::Agent(net::Network& network, Settings settings)
    : settings_(std::move(settings)),
      ledger_(network, settings_.control_hosts, settings_.data_dir / "store-mark"),
      registration_(ledger_, record_of(network, settings_),
                    [this] { return reconciler_.find_unmanaged(); }),
      vault_(settings_.data_dir / "vault"),
      fenced_ledger_(ledger_, {network.identity().name, settings_.boot_id},
                     settings_.data_dir / "epochs"),
      member_(network, ledger_,
              [this] {
                proto::HostHealth health;
                health.set_disk_free_bytes(vault_.free_bytes());
                health.set_bytes_per_second(compute().max_threads() * kBytesPerCoreSecond);
                return health;
              }),
      guests_(settings_.run_dir, settings_.guests, settings_.memory_bytes),
      dedup_(vault_, member_, settings_.arrivals_log,
             [this] { return as_residents(guests_.running()); }),
      vault_reconciler_(vault_, member_, fenced_ledger_, guests_),
      domains_(open_domains()) {
  replication::serve(vault_, member_, [this](auto log, auto extent, auto label) {
    return dedup_.note_mirrored(std::move(log), extent, std::move(label));
  });
  route(network.router());
  if (domains_) route_domains(network.router());
  ledger_.stored_gangs = [this] {
    std::set<std::string> gangs;
    for (const auto& log : vault_.logs()) gangs.insert(log->gang());
    return gangs;
  };
  ledger_.on_store_changed = [this] {
    member_.leave();
    registration_.on_store_changed();
  };
}

std::unique_ptr<Domains> Agent::open_domains() {
  if (settings_.guests.libvirt_uri.empty()) return nullptr;
  return std::make_unique<Domains>(guest::open_domain_host(settings_.guests), settings_.data_dir,
                                   settings_.run_dir, settings_.hooks, fenced_ledger_, guests_,
                                   [this](auto& guest) { reconciler_.reconcile_soon(guest); });
}

void Agent::route(net::Router& router) {
  transfer::PageSender::route(router);
  move::DestinationMove::route(router);
  router.on<proto::MoveOrder>(Allow::kOwnRack,
                              [this](auto& order, Call& call) -> Task<proto::MoveEnded> {
                                member_.require_leader(call);
                                co_return co_await send(order);
                              });
  router.on<proto::BeginMove>(Allow::kHosts,
                              [this](auto& request, Call& call) -> Task<proto::MoveBegun> {
                                co_return co_await receive(request, call.connection);
                              });
  router.on<proto::Reconcile>(Allow::kOwnRack, [this](auto& poke, Call& call) -> Task<proto::Done> {
    member_.require_leader(call);
    if (poke.guest().empty()) {
      vault_reconciler_.wake();
      co_await reconciler_.reconcile_all();
    } else {
      reconciler_.reconcile_soon(poke.guest());
    }
    co_return proto::Done();
  });
  router.on<proto::AskLastWorkOnHost>(
      Allow::kOwnRack, [this](auto&, Call&) -> Task<proto::LastWork> { co_return last_work(); });
  router.on<proto::ExamineHost>(Allow::kOwnRack, [this](auto& request, Call& call) {
    member_.require_leader(call);
    return examine({settings_, member_, vault_, guests_, domains_.get()}, request.question());
  });
  router.on<proto::SurveyHost>(
      Allow::kOwnRack, [this](auto& request, Call& call) -> Task<proto::SurveyReply> {
        member_.require_leader(call);
        co_return co_await survey(guests_.running(), request.survey(), read_turn_);
      });
}

// Only work that a move or an image can run out of counts: not scrubbing, hashing or failed tries.
proto::LastWork Agent::last_work() const {
  Time latest = vault_reconciler_.worked_at();
  for (const auto& log : vault_.logs()) latest = std::max(latest, log->written_at());
  for (const auto& local_guest : guests_.all()) latest = std::max(latest, local_guest->swept_at());
  proto::LastWork work;
  if (latest != Time() && now() < latest + 1h) work.set_ms_ago((now() - latest) / 1ms);
  return work;
}

void Agent::route_domains(net::Router& router) {
  router.on<proto::AskLibvirtOnHost>(Allow::kOwnRack, [this](auto& request, Call& call) {
    member_.require_leader(call);
    return domains_->answer(request.question());
  });
  router.on<proto::TrialStep>(Allow::kControl, [this](auto& step, Call& call) {
    rack::Pacer::attach(member_, *call.connection);
    return domains_->take_trial_step(step);
  });
  router.on<proto::LabelDomain>(Allow::kControl, [this](auto& labels, Call&) -> Task<proto::Done> {
    co_await domains_->label(labels);
    co_return proto::Done();
  });
}

Task<> Agent::follow_cpu_limit() {
  for (;;) {
    settings_.cpu_limiter->set_limit(cpu_limit(member_.view(), usable_cores()));
    co_await member_.changed().wait();
  }
}

Task<> Agent::run() {
  co_await guests_.adopt_all();
  if (!guests_.all().empty()) co_await try_await(member_.find_grantor());
  co_await registration_.make();
  started_ = true;
  for (const auto& local_guest : guests_.all()) reconciler_.reconcile_soon(local_guest->name());
  if (domains_) domains_->start();
  spawn("joining the rack", member_.run());
  spawn("watching this host's health", health_.run());
  if (settings_.cpu_limiter != nullptr) spawn("limiting the CPU", follow_cpu_limit());
  spawn("trying how guests compress",
        keep_trying_compression(guests_, [this] { return !member_.view().gangs().empty(); }));
  spawn("staying registered", registration_.keep([this] {
    vault_reconciler_.wake();
    return reconciler_.reconcile_all();
  }));
  vault_reconciler_.wake(/*verify_all=*/true);
  while (co_await try_await(reconciler_.reconcile_all())) co_await sleep(250ms);
  spdlog::info("ready, with {} guests", guests_.all().size());
  co_await reconciler_.poll();
}

Task<proto::MoveEnded> Agent::send(proto::MoveOrder order) {
  const auto slot = reconciler_.slot_of(order.guest());
  const auto redirect = std::make_shared<move::Redirect>(order);
  // A new leader repeats the orders that are running, and learns of them from this reply.
  const bool is_repeated = slot->move && slot->move->id == order.id();
  const bool is_successor = order.replaces() != 0 && !is_repeated;
  if (is_successor) {
    if (!slot->move || slot->move->id != order.replaces() || !slot->move->redirect ||
        !slot->move->redirect(redirect)) {
      throw Error(Error::kConflict, "its move cannot be redirected just now");
    }
    slot->has_successor = true;
  } else if (slot->move && !is_repeated) {
    reconciler_.reconcile_soon(order.guest());
  }
  const Semaphore::Permit lock = co_await slot->lock.acquire();
  if (is_successor) slot->has_successor = false;
  GANGWAY_CHECK(!slot->move);
  const auto local_guests = guests_.of(order.guest());
  if (local_guests.size() != 1 || !local_guests[0]->has_run_here() ||
      reconciler_.is_awaiting_commit(order.guest())) {
    reconciler_.reconcile_soon(order.guest());
    throw Error(Error::kNotFound, "the guest is not running on this host");
  }
  guests_.note_move(*local_guests[0], MoveId{order.id()});
  move::SourceMove sender(fenced_ledger_, member_, local_guests[0], order, sent_log_,
                          sender_context_, read_turn_);
  slot->move = {order.id(), [&](std::string reason) { sender.cancel(std::move(reason)); },
                [&] { return sender.has_opened(); },
                std::bind_front(&move::SourceMove::redirect, &sender)};
  sender.follow(*redirect);
  if (local_guests[0]->definition().has_libvirt()) {
    sender.ask_for_veto = [&] { return domains_->why_it_must_stay(local_guests[0], order); };
  }
  const auto error = co_await try_await(reconciler_.finish_move(local_guests[0], sender.run()));
  if (domains_) domains_->note_move_ended(order.id());
  if (error) throw Error(*error);
  co_return proto::MoveEnded();
}

Task<proto::MoveBegun> Agent::receive(proto::BeginMove request, net::ConnectionPtr source) {
  if (!started_ || source->has_state())
    throw Error(Error::kConflict, "the guest is not ready for a move");
  source->state<MoveId>() = MoveId(request.id());
  const auto record = co_await fenced_ledger_.confirm(request.guest());
  if (!record || !record->has_move() || record->move().id() != request.id() ||
      record->move().destination() != member_.name() || record->owner() != source->peer().name) {
    throw Error(Error::kDenied, "the ledger has no such move from {} to here", source->peer().name);
  }
  if (record->definition().has_libvirt() && !domains_)
    throw Error(Error::kNoRoom, "the destination has no libvirt");
  if (vault_.free_bytes() < kMinFreeDisk)
    throw Error(Error::kNoRoom, "the destination's vault disk is full");

  const auto slot = reconciler_.slot_of(request.guest());
  if (slot->move) slot->move->cancel("a later move has been opened");
  auto lock = std::make_shared<Semaphore::Permit>(co_await slot->lock.acquire());
  GANGWAY_CHECK(!slot->move);
  // Any instance of this guest that is here belongs to an earlier move, or to this move under an
  // earlier daemon.
  for (const auto& local_guest : guests_.of(request.guest())) {
    if (ledger::may_run(*record, fenced_ledger_.self(), local_guest->instance()) !=
            ledger::RunDecision::kEnd ||
        local_guest->has_run_here()) {
      reconciler_.reconcile_soon(request.guest());
      throw Error(Error::kConflict, "the destination already has an instance of that guest");
    }
    co_await guests_.destroy(local_guest);
  }
  const auto session = co_await dedup_.session(record->move().gang());
  co_await replication::unlock(vault_, ledger_, record->move().gang());
  session->writer();
  const InstanceId instance = instance_made_by(MoveId{request.id()});
  const auto local_guest = co_await guests_.create(record->definition(), instance,
                                                   guest::Start::kEmpty, {}, request.offer());
  std::shared_ptr<move::DestinationMove> receiver;
  try {
    receiver = std::make_shared<move::DestinationMove>(fenced_ledger_, session, local_guest, source,
                                                       record->move(),
                                                       guests_.directory_of(instance), read_turn_);
  } catch (const Error&) {
    reconciler_.reconcile_soon(request.guest());
    throw;
  }
  const proto::MoveBegun begun = receiver->begin(request.zero_chunks());
  slot->move = {request.id(),
                [receiver](std::string reason) { receiver->cancel(std::move(reason)); }};
  spawn("receiving " + request.guest(), [this, slot, lock, local_guest, receiver]() -> Task<> {
    const Semaphore::Permit pass = std::move(*lock);
    co_await reconciler_.finish_move(local_guest, receiver->run());
    if (!local_guest->retired() && !co_await receiver->commit())
      reconciler_.reconcile_soon(local_guest->name());
  });
  co_return begun;
}

}  // namespace gangway::agent
