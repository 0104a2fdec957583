#include "agent/staging/stagings.h"

#include "agent/staging/destination_pass.h"
#include "replication/keys_and_peers.h"
#include "transfer/wire.h"

namespace gangway::agent {

using net::Allow;
using net::Call;

Stagings::Stagings(move::Host& host, vault::Vault& vault, dedup::Service& dedup,
                   LocalGuests& guests, DiskParts* disks)
    : host_(host), vault_(vault), dedup_(dedup), guests_(guests), disks_(disks) {
  net::Router& router = host.member.network().router();
  router.on<proto::StopStaging>(Allow::kOwnRack,
                                [this](auto& request, Call& call) -> Task<proto::Done> {
                                  host_.member.require_leader(call);
                                  for (const auto& pass : passes_) {
                                    if (pass->order().id() == request.id()) pass->stop();
                                  }
                                  co_return proto::Done();
                                });
  router.on<proto::BeginStage>(Allow::kHosts, [this](auto& request, Call& call) {
    return receive(request, call.connection);
  });
  router.on<proto::SyncStage>(Allow::kHosts, [](auto&, Call& call) -> Task<proto::Done> {
    const auto pass = transfer::move_of<DestinationPass>(call);
    co_await pass->finish();
    co_return proto::Done();
  });
}

Task<proto::MoveEnded> Stagings::send(proto::MoveOrder order, net::ConnectionPtr leader) {
  stop_passes_over(order.guest());
  const auto pass = std::make_shared<SourcePass>(host_, disks_, order,
                                                 dedup_.staging_disk().limits().memory_bytes);
  const auto entry = passes_.insert(passes_.end(), pass);
  const auto is_same_guest = [&](const auto& other) {
    return other->order().guest() == order.guest();
  };
  proto::MoveEnded ended;
  const auto run = [&]() -> Task<> {
    co_await pass_ended_.until([&] { return std::none_of(passes_.begin(), entry, is_same_guest); });
    *ended.mutable_staged() = co_await pass->run(find_running(order));
  };
  const auto watch_leader = [&]() -> Task<Duration> {
    if (!leader->is_open()) pass->stop();
    co_return 100ms;
  };
  const auto error = co_await try_await(with_periodic(run(), watch_leader));
  passes_.erase(entry);
  pass_ended_.notify();
  if (error) throw Error(*error);
  co_return ended;
}

void Stagings::stop_passes_over(const std::string& guest) {
  for (const auto& pass : passes_) {
    if (pass->order().guest() == guest) pass->stop();
  }
}

std::shared_ptr<guest::LocalGuest> Stagings::find_running(const proto::MoveOrder& order) const {
  for (const auto& each : guests_.running()) {
    if (each->definition().libvirt().uuid() != order.uuid()) continue;
    if (!order.uuid().empty() || each->name() == order.guest()) return each;
  }
  return nullptr;
}

Task<proto::Done> Stagings::receive(proto::BeginStage request, net::ConnectionPtr source) {
  if (source->has_state()) throw Error(Error::kConflict, "this connection is in use");
  source->state<transfer::OfferTaker>();
  rack::Member& member = host_.member;
  const proto::StagedGuest guest =
      (co_await member.ledger().check_staging(request.gang(), request.guest())).guest();
  if (guest.source() != source->peer().name || guest.destination() != member.name())
    throw Error(Error::kDenied, "the ledger has no such staging from {}", source->peer().name);
  // A domain may have unplugged memory besides, which costs nothing here.
  if (guest.uuid().empty() &&
      uint64_t{request.pages()} * kPageSize > guest.memory_bytes() + kDeviceMemory)
    throw Error(Error::kInvalid, "it has grown since the staging was planned");
  const auto session = co_await dedup_.session(request.gang(), guest.dedup_domain());
  co_await replication::unlock(vault_, member.ledger(), request.gang());
  session->writer();  // for the records of what crosses
  co_await session->logs_loaded();
  if (!source->is_open()) co_return proto::Done();

  const auto pass = std::make_shared<DestinationPass>(session, dedup_.staging_disk(), guest,
                                                      request.pages(), source);
  // Each pass takes memory, so a source must not be able to open many.
  if (const auto earlier = std::exchange(sources_[guest.guest()], source))
    earlier->close("a later pass has begun");
  source->expect_congestion();
  source->set_patient(true);  // pages that are on their way would have to cross again
  source->state<std::weak_ptr<DestinationPass>>() = pass;
  source->state<transfer::OfferTaker>() = std::bind_front(&DestinationPass::accept, pass);
  spawn("watching a staging's source", [this, source, pass]() -> Task<> {
    co_await source->watch();
    std::erase_if(sources_, [&](const auto& entry) { return entry.second == source; });
    pass->stop();
    co_await try_await(pass->sync());  // of a pass that was cut short
  });
  co_return proto::Done();
}

}  // namespace gangway::agent
