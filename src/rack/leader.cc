#include "rack/leader.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/lists.h"
#include "proto/doctor.pb.h"
#include "proto/domains.pb.h"
#include "proto/staging.pb.h"
#include "rack/host_flags.h"

namespace gangway::rack {
namespace {

using enum net::Allow;
using net::Call;

constexpr Duration kMaxJoinWait = 1s;
constexpr Duration kMaxJoinWaitForAll = 3s;  // a leader that has resigned is slow, but will come
constexpr Duration kMinJoinWait = 300ms;     // when there is no view to go by
constexpr Duration kCountTimeout = 10min;
constexpr Duration kMoveTimeout = 24h;
constexpr Duration kTick = 200ms;
constexpr size_t kMaxJoinBytes = kKiB;
constexpr size_t kMaxPassBytes = kKiB;

bool same(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

}  // namespace

Leader::Leader(net::Network& network, ledger::Client& ledger, const proto::Leader& elected,
               std::optional<Time> vacant_since, proto::RackView inherited)
    : name_(network.identity().name),
      term_(elected.term()),
      uplink_(std::make_shared<Uplink>(network, ledger, term_, vacant_since, elected.holds())),
      view_(std::move(inherited)),
      cap_lease_(std::make_shared<CapLease>(uplink_, network.failure_timeout())),
      coordinator_term_(elected.coordinator_term()) {
  view_.clear_cap_bits_per_second();
  view_.clear_gangs();
}

void Leader::route(net::Router& router, std::function<Task<std::shared_ptr<Leader>>()> current) {
  router.on<proto::Join>(kOwnRack, [=](auto& request, Call& call) -> Task<proto::Done> {
    (co_await current())->join(request, call.connection);
    co_return proto::Done();
  });
  router.on<proto::AskGrant>(kHosts, [=](auto& request, Call& call) -> Task<proto::Grant> {
    const auto leader = co_await current();
    if (request.move() != 0) {
      request.set_priority(leader->moves_.priority(request.move(), call.caller().name));
    }
    co_return co_await leader->uplink_->ask(request, call.connection);
  });
  router.on<proto::ReleaseGrant>(kHosts, [=](auto& request, Call& call) -> Task<proto::Done> {
    (co_await current())->uplink_->release(request, call.connection);
    co_return proto::Done();
  });
  router.on<proto::Holdings>(kHosts, [=](auto& request, Call& call) -> Task<proto::Done> {
    (co_await current())->uplink_->declare(request, call.connection);
    co_return proto::Done();
  });
  router.on<proto::AskCallGrant>(
      kOwnRack, [=](auto& request, Call& call) -> Task<proto::CallBytes> {
        co_return co_await (co_await current())->uplink_->ask(request, call.connection);
      });
  router.on<proto::ReleaseCall>(kOwnRack, [=](auto& request, Call& call) -> Task<proto::Done> {
    (co_await current())->uplink_->release(request, call.connection);
    co_return proto::Done();
  });
  router.on<proto::AnnounceCall>(kControl, [=](auto& request, Call&) -> Task<proto::Done> {
    const Uplink::Direction direction = request.leaves_rack() ? Uplink::kOut : Uplink::kIn;
    co_await (co_await current())->uplink_->spend(direction, wire_size(request.bytes()));
    co_return proto::Done();
  });
  router.on<proto::ChargeControlHost>(kControl, [=](auto& request, Call&) -> Task<proto::Done> {
    const auto leader = co_await current();
    leader->uplink_->charge(Uplink::kOut, request.bytes().out());
    leader->uplink_->charge(Uplink::kIn, request.bytes().in());
    co_return proto::Done();
  });
  router.on<proto::MoveProgress>(kOwnRack, [=](auto& move, Call& call) -> Task<proto::Done> {
    const auto leader = co_await current();
    leader->moves_.note_progress(move, call.caller().name, now());
    co_return proto::Done();
  });
  router.on<proto::CoreWait>(kOwnRack, [=](auto& wait, Call& call) -> Task<proto::Done> {
    auto& hosts = (co_await current())->hosts_;
    if (hosts.contains(call.caller().name)) hosts[call.caller().name].core_wait_us = wait.us();
    co_return proto::Done();
  });
  router.on<proto::SyncRack>(kControl, [=](auto& request, Call& call) -> Task<proto::RackReport> {
    co_return (co_await current())->sync_rack(request, *call.connection);
  });
  router.on<proto::Ping>(kControl, [=](auto&, Call&) -> Task<proto::Done> {
    co_await current();
    co_return proto::Done();
  });
  router.on<proto::Survey>(kControl, [=](auto& request, Call&) -> Task<proto::SurveyReply> {
    const auto leader = co_await current();
    co_return co_await relay_survey(request, leader->connections(), leader->uplink_);
  });
  router.on<proto::AskLastWork>(kControl, [=](auto& request, Call&) -> Task<proto::LastWork> {
    const auto leader = co_await current();
    co_return co_await relay_last_work(request, leader->connections_to(request.hosts()),
                                       leader->uplink_);
  });
  router.on<proto::ReviewStaged>(kControl, [=](auto& request, Call&) -> Task<proto::StagedInRack> {
    const auto leader = co_await current();
    co_return co_await relay<proto::StagedInRack, proto::ReviewStagedOnHost>(
        request, leader->connections_to(request.hosts()), leader->uplink_);
  });
  router.on<proto::AskLibvirt>(kControl, [=](auto& request, Call&) -> Task<proto::LibvirtAnswers> {
    const auto leader = co_await current();
    co_return co_await relay<proto::LibvirtAnswers, proto::AskLibvirtOnHost>(
        request, leader->connections_to(request.hosts()), leader->uplink_);
  });
  router.on<proto::ExamineRack>(kControl, [=](auto& request, Call&) -> Task<proto::ExaminedRack> {
    const auto leader = co_await current();
    co_return co_await relay<proto::ExaminedRack, proto::ExamineHost>(
        request, leader->connections(), leader->uplink_);
  });
  router.on<proto::CountResends>(kControl, [=](auto& request, Call&) -> Task<proto::ResendCount> {
    const auto leader = co_await current();
    co_return co_await leader->count_resends(request);
  });
}

void Leader::start(int hosts_absent) {
  spdlog::info("leading the rack, and granting in {}, term={}",
               format_duration(std::max(uplink_->begins() - now(), Duration())), term_);
  const auto self = shared_from_this();
  spawn("publishing views", [=] { return self->publish_views(hosts_absent); });
  spawn("starting moves", [self] { return self->start_moves(); });
  spawn("leading", [self]() -> Task<> {
    co_await self->uplink_->run();
    self->stop();
  });
}

void Leader::stop() {
  if (std::exchange(stopped_, true)) return;
  spdlog::info("no longer leading the rack, term={}", term_);
  uplink_->stop();
  for (auto& [name, host] : hosts_) host.connection->close("the leader has changed");
  changed_.notify();
  orders_changed_.notify();
}

// ---- Hosts

void Leader::join(const proto::Join& request, net::ConnectionPtr connection) {
  // It is copied to every host of the rack, and to the coordinator.
  if (request.ByteSizeLong() > kMaxJoinBytes) throw Error(Error::kInvalid, "that Join is too long");
  const std::string name = connection->peer().name;
  if (!proto::Slowness_IsValid(request.health().slow())) {
    throw Error(Error::kInvalid, "that Join is malformed");
  }
  Host& host = hosts_[name];
  if (host.join.health().slow() != request.health().slow()) note_hosts_changed();
  host.join = request;
  host.join.mutable_health()->set_name(name);
  host.join.mutable_health()->set_incarnation(request.incarnation());
  ++health_version_;
  if (host.connection == connection) return;

  if (host.connection) host.connection->close("it joined again");
  host.connection = connection;
  note_hosts_changed();
  spawn("watching " + name, [self = shared_from_this(), name, connection]() -> Task<> {
    const std::string reason = co_await connection->watch();
    const auto host = self->hosts_.find(name);
    if (self->stopped_ || host == self->hosts_.end() || host->second.connection != connection) {
      co_return;
    }
    spdlog::warn("lost {}: {}", name, reason);
    self->hosts_.erase(host);
    ++self->health_version_;
    self->note_hosts_changed();
    self->uplink_->recheck_leadership();
  });
}

void Leader::note_hosts_changed() {
  hosts_changed_ = true;
  changed_.notify();
}

Task<> Leader::publish_views(int hosts_absent) {
  // Leaving one out would cost its shards of the index.
  const auto most_are_back = [&] {
    return stopped_ || static_cast<int>(hosts_.size()) + hosts_absent >= view_.hosts_size();
  };
  const Time began = now();
  co_await sleep(kMinJoinWait);
  co_await changed_.until(most_are_back,
                          began + (hosts_absent > 0 ? kMaxJoinWait : kMaxJoinWaitForAll));
  hosts_complete_ = true;
  while (!stopped_) {
    hosts_changed_ = false;
    proto::RackView next = view_;
    next.clear_hosts();
    for (const auto& [name, host] : hosts_) {
      proto::RackView::Host& entry = *next.add_hosts();
      entry.set_name(name);
      entry.set_address(host.join.address());
      entry.set_incarnation(host.join.incarnation());
      entry.set_slow(host.join.health().slow());
    }
    flag_hosts(view_, next);
    if (!same(next, view_)) {
      next.set_previous_id(view_.id());
      next.set_id(random_id());
      view_ = next;
      ++health_version_;
    }
    publish();
    if (must_resign(view_, name_)) co_return co_await resign();
    co_await changed_.until([&] { return hosts_changed_ || stopped_; });
    co_await sleep(10ms);  // failures and starts come in groups
  }
}

// Every grant passes through the leader, so a slow one holds back the whole rack. Its successor
// need not wait for its confirmation to expire, since it stops granting first.
Task<> Leader::resign() {
  uplink_->stop_granting();
  hosts_complete_ = false;  // the hosts that leave from now on are not lost
  std::vector<net::ConnectionPtr> able;
  for (const auto& [name, host] : hosts_) {
    if (slowness_in(view_, name) == proto::NOT_SLOW) able.push_back(host.connection);
  }
  if (!able.empty()) {
    const net::ConnectionPtr& successor = able[random_id() % able.size()];
    spdlog::info("handing the rack to {}, since this host is slow", successor->peer().name);
    const proto::SucceedLeader request;  // if this fails, the hosts hold an election
    co_await try_await(successor->call<proto::Done>(request, Uplink::kConfirmationLasts));
  }
  stop();
}

void Leader::publish() {
  if (!hosts_complete_) return;
  for (auto& [name, host] : hosts_) host.connection->tell(view_);
}

Hosts Leader::connections_to(const auto& names) const {
  Hosts connections;
  for (const auto& [name, host] : hosts_) {
    if (has(names, name)) connections.push_back(host.connection);
  }
  return connections;
}

Hosts Leader::connections() const { return connections_to(std::views::keys(hosts_)); }

// ---- The coordinator

proto::RackReport Leader::sync_rack(const proto::SyncRack& request, net::Connection& coordinator) {
  if (request.term() < coordinator_term_) {
    throw Error(Error::kConflict, "a newer coordinator has taken over");
  }
  coordinator_term_ = request.term();
  uplink_->set_cap(request.cap_bits_per_second(), !request.gangs().empty(),
                   request.reserve_bytes_per_second());
  cap_lease_->renew(coordinator.shared_from_this());
  uplink_->set_senders({request.senders().begin(), request.senders().end()});
  proto::RackView next = view_;
  next.set_cap_bits_per_second(request.cap_bits_per_second());
  *next.mutable_gangs() = request.gangs();
  *next.mutable_cordoned() = request.cordoned();
  if (!same(next, view_)) {
    view_ = next;
    publish();
  }
  if (view_.gangs().empty() &&
      std::ranges::any_of(view_.hosts(), &proto::RackView::Host::without_shards))
    note_hosts_changed();
  moves_.set_orders(request);
  stop_unlisted_passes(request);
  orders_changed_.notify();
  for (const proto::Reconcile& reconcile : request.reconcile()) {
    if (const auto host = hosts_.find(reconcile.host()); host != hosts_.end()) {
      host->second.connection->tell(reconcile);
    }
  }

  proto::RackReport report;
  report.set_term(term_);
  report.set_hosts_complete(hosts_complete_);
  const std::pair told{term_, health_version_};
  if (std::exchange(coordinator.state<std::optional<std::pair<int64_t, uint64_t>>>(), told) ==
      told) {
    report.set_hosts_unchanged(true);
  } else {
    for (const auto& [name, host] : hosts_) {
      proto::HostHealth& health = *report.add_hosts() = host.join.health();
      health.set_slow(slowness_in(view_, name));
    }
  }
  for (const proto::MoveProgress& move : moves_.progress(now())) *report.add_started() = move;
  for (const auto& [name, host] : hosts_) {
    if (host.core_wait_us > 0) (*report.mutable_core_wait_us())[name] = host.core_wait_us;
  }
  report.set_bytes_out(uplink_->budget(Uplink::kOut).total());
  report.set_bytes_in(uplink_->budget(Uplink::kIn).total());
  report.set_exceeds_cap(uplink_->budget(Uplink::kOut).exceeds_cap() ||
                         uplink_->budget(Uplink::kIn).exceeds_cap());
  report.mutable_staged()->Swap(&ended_passes_);
  report.set_idle_us(to_microseconds(idle_));
  uplink_->charge(Uplink::kIn, wire_size(request));
  uplink_->charge(Uplink::kOut, wire_size(report));
  return report;
}

void Leader::stop_unlisted_passes(const proto::SyncRack& request) {
  for (const auto& [id, move] : moves_.running()) {
    const auto source = hosts_.find(move.order.source());
    if (!move.order.stage() || source == hosts_.end() ||
        std::ranges::count(request.orders(), id, &proto::MoveOrder::id) > 0) {
      continue;
    }
    proto::StopStaging stop;
    stop.set_id(id);
    source->second.connection->tell(stop);
  }
}

Task<> Leader::start_moves() {
  const Budget& out = uplink_->budget(Uplink::kOut);
  while (!stopped_) {
    co_await orders_changed_.until([&] { return !moves_.idle() || stopped_; });
    const Time began = now();
    const Duration waited_before = uplink_->waited();
    const uint64_t granted_before = out.total();
    while (!stopped_ && now() < began + kTick) {
      while (const proto::MoveOrder* order = hosts_complete_ ? moves_.take_order(now()) : nullptr) {
        spawn("running a move",
              [self = shared_from_this(), order = *order] { return self->run_move(order); });
      }
      co_await orders_changed_.wait(began + kTick);
    }
    if (stopped_ || uplink_->is_stalled()) continue;
    const double seconds = to_seconds(now() - began);
    const double waiting = to_seconds(uplink_->waited() - waited_before) / seconds;
    const double used = (out.total() - granted_before) / (out.bytes_per_second() * seconds);
    spdlog::debug("uplink {:.0f}% used, {:.1f} waiting; {} moves", 100 * used, waiting,
                  moves_.running().size());
    if (waiting < 1) idle_ += from_seconds(seconds * std::max(0.0, 1 - used));
  }
}

Task<> Leader::run_move(proto::MoveOrder order) {
  proto::MoveEnded ended;
  ended.mutable_staged()->set_reason("its host is unreachable");
  if (const auto host = hosts_.find(order.source()); host != hosts_.end()) {
    const net::ConnectionPtr source = host->second.connection;
    if (const auto error =
            co_await try_await(source->call<proto::MoveEnded>(order, kMoveTimeout), ended)) {
      spdlog::warn("ordering a move of {}: {}", order.guest(), error->what());
      ended.mutable_staged()->set_reason(error->what());
    }
  }
  if (order.stage()) {
    if (ended.ByteSizeLong() > kMaxPassBytes) ended.Clear();
    (*ended_passes_.Add() = ended.staged()).set_id(order.id());
  }
  moves_.finished(order.id(), now());
  orders_changed_.notify();
}

Task<proto::ResendCount> Leader::count_resends(proto::CountResends request) {
  if (!hosts_complete_ || hosts_changed_ || !hosts_.contains(name_))
    throw Error(Error::kConflict, "the rack's hosts are changing");
  proto::CountResendsOnHost question;
  *question.mutable_resends() = request;
  question.set_view(view_.id());
  const net::ConnectionPtr own = hosts_.at(name_).connection;
  const auto all = co_await own->call<proto::ResendCount>(question, kCountTimeout);
  if (view_.id() != question.view()) throw Error(Error::kConflict, "the rack's hosts have changed");
  co_await uplink_->spend(Uplink::kOut, wire_size(all));
  co_return all;
}

}  // namespace gangway::rack
