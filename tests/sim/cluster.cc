#include "sim/cluster.h"

#include <spdlog/spdlog.h>

#include "agent/agent.h"
#include "ledger/server/service.h"
#include "sim/fakes/cache_holder.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"

namespace gangway::sim {
namespace {

constexpr Duration kTimeout = 2s;

auto& coordinators = *new std::map<const Process*, control::Coordinator*>;

Task<> run_control_host(Machine& machine, uint64_t default_cap) {
  net::Credentials credentials({});
  net::Network network(credentials, machine.name, kTimeout);
  etcd::Client etcd(credentials, {});
  ledger::Ledger ledger(etcd);
  const ledger::Service service(ledger, network.router());
  proto::CoordinatorRecord self;
  self.set_name(machine.name);
  ledger::Election election(ledger, self);
  control::Coordinator coordinator(network, ledger, election,
                                   {.default_cap = default_cap, .rack = "outside"});
  coordinators[machine.daemon] = &coordinator;
  network.listen();
  ledger.cache.start();
  election.start();
  co_await coordinator.run();
}

Task<> run_guest_host(Machine& machine) {
  net::Credentials credentials({});
  net::Network network(credentials, machine.name, kTimeout);
  agent::Settings settings{.memory_bytes = kHostMemory,
                           .data_dir = machine.data_dir(),
                           .run_dir = machine.run_dir(),
                           .boot_id = machine.boot_id(),
                           .arrivals_log = machine.arrivals_log(),
                           .guests = {.host = machine.name}};
  // The page cache then spills at any step of a move, or never.
  if (page::hash_text(machine.boot_id()) % 2 == 0) settings.cache_bytes = 16 * kPageSize;
  if (machine.has_libvirt) {
    settings.guests.libvirt_uri = "simulated";
    settings.libvirt = open_libvirt(machine);
    settings.cache_holder = open_cache_holder(machine);
    settings.system_root = machine.system_root();
  }
  for (const Machine& other : world().machines) {
    if (other.rack.empty()) settings.control_hosts.push_back(other.name);
  }
  agent::Agent agent(network, settings);
  network.listen();
  co_await agent.run();
}

struct Errand {
  Order order;
  bool done = false;
  Process* with = nullptr;  // whose answer it is waiting for
};

void pursue(const std::shared_ptr<Errand>& errand) {
  if (errand->done) return;
  world().after(100ms, nullptr, [=] { pursue(errand); });
  if (serving_store() != &the_store()) return;  // the audit judges only the real store's answers
  const Machine* machine = coordinator_machine();
  if (machine == nullptr || !coordinators.contains(machine->daemon)) return;
  if (std::exchange(errand->with, machine->daemon) == machine->daemon) return;
  world().at(now(), machine->daemon, [=, process = machine->daemon] {
    spawn("an order", [=]() -> Task<> {
      const auto error = co_await try_await(errand->order(*coordinators.at(process)));
      if (error) spdlog::info("an order failed: {}", error->what());
      errand->done |= !error;
      if (errand->with == process) errand->with = nullptr;
    });
  });
}

// As a site's fencing does. It is too late once the machine is on again.
Task<> fence(control::Coordinator& coordinator, const Machine& machine, int boot) {
  if (machine.boots != boot) co_return;
  api::ConfirmOff request;
  request.set_host(machine.name);
  co_await control::ClusterApi(coordinator).confirm_off(request, "fencing");
}

}  // namespace

void add_machine(std::string name, std::string rack) {
  const Machine& machine = world().machines.emplace_back(std::move(name), std::move(rack));
  std::filesystem::create_directories(machine.data_dir());
  std::filesystem::create_directories(machine.system_root() / "proc");
}

void start_daemon(Machine& machine, uint64_t default_cap) {
  if (machine.daemon != nullptr || !machine.powered) return;
  machine.daemon = new Process(machine);
  world().at(now(), machine.daemon, [&machine, default_cap] {
    spawn("the daemon", [&machine, default_cap]() -> Task<> {
      const auto error = co_await try_await(
          machine.rack.empty() ? run_control_host(machine, default_cap) : run_guest_host(machine));
      violation(fmt::format("the daemon ended: {}", error ? error->what() : "for no reason"));
    });
  });
}

void kill_daemon(Machine& machine) {
  if (machine.daemon == nullptr) return;
  machine.daemon->dead = true;
  Socket::close_all_of(*std::exchange(machine.daemon, nullptr));
}

void cut_power(Machine& machine) {
  if (!std::exchange(machine.powered, false)) return;
  kill_daemon(machine);
  end_guests_on(machine);
  drop_held_caches(machine);
  drop_unsynced_writes(machine);
  std::filesystem::remove_all(machine.run_dir());
  std::filesystem::remove_all(machine.system_root() / "run");
  if (machine.rack.empty()) return;
  world().after(world().between(0s, 1s), nullptr, [&machine, boot = machine.boots] {
    give_order([&machine, boot](control::Coordinator& coordinator) {
      return fence(coordinator, machine, boot);
    });
  });
}

void restore_power(Machine& machine) {
  if (machine.out_until == Time::max() || std::exchange(machine.powered, true)) return;
  ++machine.boots;
}

void ask_all_who_think_they_lead(const Order& order) {
  if (serving_store() != &the_store()) return;
  for (const Machine& machine : world().machines) {
    const auto known = coordinators.find(machine.daemon);
    if (known == coordinators.end() || machine.daemon->stopped) continue;
    world().at(now(), machine.daemon, [order, &coordinator = *known->second] {
      if (!coordinator.leading()) return;
      if (&world().current->machine != coordinator_machine()) {
        note("a coordinator was asked after it had been replaced");
      }
      spawn("a question",
            [order, &coordinator]() -> Task<> { co_await try_await(order(coordinator)); });
    });
  }
}

const Process* ask_the_coordinator(const Order& order) {
  const Machine* machine = coordinator_machine();
  if (machine == nullptr || serving_store() != &the_store()) return nullptr;
  const auto known = coordinators.find(machine->daemon);
  if (known == coordinators.end() || machine->daemon->stopped) return nullptr;
  world().at(now(), machine->daemon, [order, &coordinator = *known->second] {
    spawn("a question",
          [order, &coordinator]() -> Task<> { co_await try_await(order(coordinator)); });
  });
  return machine->daemon;
}

Machine* coordinator_machine() {
  const auto elections = the_store().all<proto::CoordinatorRecord>("offices");
  const auto elected = elections.find("coordinator");
  return elected == elections.end() ? nullptr : &machine_named(elected->second.name());
}

std::shared_ptr<const bool> give_order(Order order) {
  const auto errand = std::make_shared<Errand>(std::move(order));
  pursue(errand);
  return {errand, &errand->done};
}

}  // namespace gangway::sim
