#include "sim/lost_hosts.h"

#include <spdlog/spdlog.h>

#include "control/requests/domain_api.h"
#include "control/restore/accept_store.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

constexpr char kUuid[] = "00000000-0000-0000-0000-000000000001";
constexpr char kFormerHost[] = "r3a";  // it may have an old definition, and is never named
constexpr std::array kKeepers{"r1a", "r2a", "r2b", "r3b"};
constexpr std::array kControlHosts{"c1", "c2", "c3"};
constexpr int kEvents = 8;

Domain& the_domain() { return domains()[kUuid]; }

void build_cluster() {
  add_libvirt_hosts(/*in_each_rack=*/2);
  Domain& domain = the_domain();
  domain.name = "db";
  domain.has_disk = world().one_in(2);
  domain.definition.autostart = !world().one_in(4);
  libvirtd(machine_named("r1a")).define(kUuid, domain.definition);
  run_domain(boot_domain(machine_named("r1a"), kUuid));
  if (world().one_in(3))
    libvirtd(machine_named(kFormerHost)).define(kUuid, {.version = kLeftBehind});
  start_domain_cluster();
}

void restart(Machine* machine) {
  if (machine == nullptr || !machine->powered) return;
  spdlog::info("FAULT: kill on {}", machine->name);
  end_daemon(*machine);
  world().after(world().between(10ms, 12s), nullptr,
                [machine] { start_daemon(*machine, kDomainCap); });
}

// The administrator never starts the domain behind Gangway's back, and so knows that silent hosts
// do not run it. Whether the host is a good choice is for the command to find out.
void settle_on(const std::string& host) {
  api::SettleVm request;
  request.set_name("db");
  request.set_host(host);
  request.set_ignore_silent_hosts(world().one_in(2));
  if (the_domain().has_disk && !world().one_in(3)) (*request.mutable_disks())["vda"] = "/db.img";
  spdlog::info("ADMINISTRATOR: {}", request.ShortDebugString());
  ask_the_coordinator([request](control::Coordinator& coordinator) -> Task<> {
    api::SettledVm reply;
    control::DomainApi api(coordinator);
    const auto error = co_await try_await(api.settle(request, "sim"), reply);
    spdlog::info("vm settle --on {}: {}", request.host(), error ? error->what() : "done");
    note(error ? "a settle was refused" : "a domain was settled");
  });
}

void forget(const Machine& lost) {
  ask_the_coordinator([&lost](control::Coordinator& coordinator) -> Task<> {
    api::ForgetHost request;
    request.set_host(lost.name);
    try {
      co_await control::ClusterApi(coordinator).forget_host(request, "sim");
      note("a lost host was forgotten");
    } catch (const Error& error) {
      spdlog::info("host forget: {}", error.what());
    }
  });
}

void any_event(Machine& lost) {
  Machine& host = machine_named(kKeepers[world().below(kKeepers.size())]);
  switch (world().below(8)) {
    case 0:
      return restart(coordinator_machine());
    case 1:
      return restart(&host);
    case 2:
      spdlog::info("FAULT: no libvirtd on {}", host.name);
      ++libvirtd(host).outages;
      world().after(world().between(1s, 12s), nullptr, [&host] { --libvirtd(host).outages; });
      return;
    case 3:
      return switch_on(lost);
    case 4:
      if (!lost.powered) forget(lost);
      return;
    case 5:
      note("fault: in a settle");
      world().after(world().between(0ms, 100ms), nullptr,
                    [&host] { restart(world().one_in(2) ? &host : coordinator_machine()); });
      [[fallthrough]];
    default:
      return settle_on(host.name);
  }
}

void follow_advice() {
  ask_the_coordinator([](control::Coordinator& coordinator) -> Task<> {
    const api::VmList list = control::GuestApi(coordinator).list_vms();
    for (const api::Vm& vm : list.vms()) {
      const std::string host = host_advised_for(vm);
      if (host.empty()) continue;
      note("advice was followed");
      world().after(0s, nullptr, [host] { settle_on(host); });
    }
    co_return;
  });
}

// Returns the destination, at some moment around the handover.
Machine& begin_move() {
  give_order([](control::Coordinator& coordinator) -> Task<> {
    api::DrainRequest request;
    request.add_places("r1");
    request.add_to("r2");
    co_await control::DrainApi(coordinator).start_drain(request, "sim");
  });
  Machine* destination = nullptr;
  const auto has_begun = [&] {
    for (Machine& machine : world().machines) {
      if (machine.rack == "r2" && libvirtd(machine).definitions.contains(kUuid))
        destination = &machine;
    }
    return destination != nullptr;
  };
  require(world().run_until(has_begun, 60s), "no progress: the move does not begin");
  world().run_for(world().between(0ms, world().one_in(4) ? 40ms : 12ms));
  return *destination;
}

// The manual's steps, for as long as hosts dispute the store.
void accept_and_follow_advice() {
  ask_the_coordinator([](control::Coordinator& coordinator) -> Task<> {
    control::ClusterApi api(coordinator);
    const api::Status status = co_await api.status();
    if (status.disputes().empty()) co_return;
    api::AcceptStore request;
    request.set_store_id(status.store_id());
    co_await control::accept_store(coordinator, request, "sim");
    note("a backup was accepted");
  });
  follow_advice();
}

// No host fails, so the domain has no excuse for being off afterwards.
void restore_a_backup(const Store& backup) {
  world().run_for(world().between(0ms, world().one_in(4) ? 1s : 20ms));
  spdlog::info("FAULT: the store is lost");
  serving_store() = nullptr;
  for (const char* name : kControlHosts) kill_daemon(machine_named(name));
  world().run_for(30s);  // no request to the lost store is on its way by then
  serving_store() = &(the_store() = backup);
  for (const char* name : kControlHosts) start_daemon(machine_named(name), kDomainCap);
  await_calm(accept_and_follow_advice);
}

}  // namespace

void run_lost_host_workload(uint64_t seed) {
  world().random.seed(seed);
  build_cluster();

  world().run_for(15s);
  const Store before_the_move = the_store();
  Machine& destination = begin_move();
  if (world().one_in(4))
    return restore_a_backup(Store(world().one_in(2) ? before_the_move : the_store()));

  Machine& lost = world().one_in(2) ? destination : machine_named("r1a");
  spdlog::info("FAULT: power loss on {}", lost.name);
  lose_power(lost);
  world().run_for(world().between(0s, 20s));
  for (int event = 0; event < kEvents; ++event) {
    any_event(lost);
    world().run_for(world().between(0s, world().one_in(4) ? 100ms : 6s));
    if (world().one_in(2)) try_to_start(kUuid, the_domain());
  }
  switch_on(lost);
  world().run_for(20s);  // every fault has ended by then
  await_calm(follow_advice);
}

}  // namespace gangway::sim
