#include "sim/throttles.h"

#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

constexpr Duration kPatience = 180s;
constexpr Duration kWatchFor = 25s;  // longer than answers.cc allows a throttle to outlast its move

void carry_out(Order order) {
  const auto done = give_order(std::move(order));
  require(world().run_until([&] { return *done; }, kPatience), "no progress: an order");
}

proto::GuestRecord record() { return the_store().all<proto::GuestRecord>("guests").at("busy"); }

// The move stays open, but can gain nothing by a throttle.
void cut_off_the_destination(const Tenant& tenant) {
  constexpr Duration kNoticedWithin = 2700ms;  // the failure timeout, and two periodic checks
  Machine& destination = machine_named(record().move().destination());
  spdlog::info("FAULT: {} is cut off", destination.name);
  destination.side = 1;
  destination.out_until = now() + 10s;
  world().run_for(kNoticedWithin);
  if (record().has_move()) {
    const auto is_hindered = [&] { return tenant.is_throttled() || tenant.is_paused(); };
    require(!world().run_until(is_hindered, 7s), "a guest is slowed or paused in a silence");
    note("a silence ended a throttle");
  }
  destination.side = 0;
}

}  // namespace

void cancel_a_throttled_move(uint64_t cap) {
  Tenant& tenant = tenants()["busy"];
  tenant.pages = 600;
  tenant.between_writes = 1ms;
  tenant.devices = static_cast<Tenant::Devices>(world().below(3));
  api::CreateVms creation;
  creation.add_vms()->set_rack("r1");
  proto::GuestDefinition& definition = *creation.mutable_vms(0)->mutable_definition();
  definition.set_name("busy");
  definition.set_memory_bytes(tenant.pages * kPageSize);
  definition.mutable_emulated();
  carry_out([creation](control::Coordinator& coordinator) -> Task<> {
    co_await control::GuestApi(coordinator).create_vms(creation, "sim");
  });

  api::DrainRequest request;
  request.add_places("r1");
  request.set_cap_bits_per_second(cap);
  const auto cancellation = std::make_shared<api::UpdateDrain>();
  cancellation->set_action(api::UpdateDrain::CANCEL);
  carry_out([=](control::Coordinator& coordinator) -> Task<> {
    const api::Drain drain = co_await control::DrainApi(coordinator).start_drain(request, "sim");
    cancellation->set_id(drain.id());
  });
  const auto has_left = [&] { return tenant.runner != nullptr && tenant.machine().rack != "r1"; };
  world().run_until([&] { return tenant.is_throttled() || has_left(); }, kPatience);

  const bool was_throttled = tenant.is_throttled();
  if (was_throttled && record().has_move() && world().one_in(3)) {
    cut_off_the_destination(tenant);
  } else if (record().has_move() && world().one_in(2)) {
    Machine& end =
        machine_named(world().one_in(2) ? record().owner() : record().move().destination());
    spdlog::info("FAULT: the daemon of {} is killed", end.name);
    kill_daemon(end);
    world().after(world().between(0s, 3s), nullptr, [&end, cap] { start_daemon(end, cap); });
  }
  carry_out([=](control::Coordinator& coordinator) -> Task<> {
    co_await try_await(control::DrainApi(coordinator).update_drain(*cancellation, "sim"));
  });
  require(world().run_until([] { return !record().has_move(); }, kPatience),
          "no progress: a cancelled move");
  tenant.between_writes = 100ms;
  world().run_for(kWatchFor);
  if (was_throttled && !has_left()) note("a throttled guest stayed");
}

}  // namespace gangway::sim
