#include "sim/domains.h"

#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/staging.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

using Wish = Domain::Wish;

constexpr uint64_t kCap = 20'000'000;
constexpr size_t kControlHosts = 3;
constexpr Duration kMaxRecovery = 180s;

bool busy = false;  // faults strike, and the administrator works
int faults_in_force = 0;
bool was_disturbed = false;
auto& finished_drains = *new std::vector<api::Drain>;
Time last_start;  // of a domain, by the administrator or by autostart

Machine& any_host() {
  return world().machines[kControlHosts + world().below(world().machines.size() - kControlHosts)];
}

void inflict(Machine& machine, uint64_t kind) {
  if (!machine.powered) return;
  constexpr std::array kNames{"kill", "kill", "power loss", "partition", "no libvirtd"};
  spdlog::info("FAULT: {} on {}", kNames[kind], machine.name);
  if (kind <= 1) end_daemon(machine);
  if (kind == 2) lose_power(machine);
  if (kind == 3) machine.side = 1;
  if (kind == 4) ++libvirtd(machine).outages;
  ++faults_in_force;
  was_disturbed = true;
  const Duration length = world().between(10ms, world().one_in(2) ? 1s : 15s);
  machine.out_until = std::max(machine.out_until, now() + length);
  world().after(length, nullptr, [kind, &machine] {
    --faults_in_force;
    if (kind == 3) machine.side = 0;
    if (kind == 4) --libvirtd(machine).outages;
    if (kind == 2) {
      restore_power(machine);
      autostart_domains(machine);
      last_start = now();
    }
    start_daemon(machine, kCap);
  });
}

void strike(Machine& machine) { inflict(machine, world().below(machine.rack.empty() ? 1 : 5)); }

void blackout() {
  note("fault: blackout");
  for (Machine& machine : world().machines) inflict(machine, 2);
}

// Its leader still hears from it, so it is not listed as silent.
void hide_the_ledger(Machine& machine) {
  if (!machine.lost_racks.empty()) return;
  spdlog::info("FAULT: {} loses the control hosts", machine.name);
  machine.lost_racks = {""};
  ++faults_in_force;
  was_disturbed = true;
  world().after(world().between(10s, 25s), nullptr, [&machine] {
    --faults_in_force;
    machine.lost_racks.clear();
  });
}

void strike_now_and_then() {
  if (!busy) return;
  strike(world().machines[world().below(world().machines.size())]);
  world().after(world().between(0s, 6s), nullptr, strike_now_and_then);
}

void migrate(Domain& domain, Qemu& from, Machine& to) {
  if (!to.powered || libvirtd(to).outages > 0 || active_on(to, from.uuid) != nullptr) return;
  if (is_fenced(to, from.uuid)) return;
  for (const auto& [uuid, other] : domains()) {
    const bool is_there = libvirtd(to).definitions.contains(uuid) || active_on(to, uuid) != nullptr;
    if (is_there && uuid != from.uuid && other.name == domain.name) return;
  }
  Qemu& arrived = qemus().emplace_back(from);
  arrived.machine = &to;
  from.alive = from.running = false;
  domain.qemu = &arrived;
  libvirtd(to).define(from.uuid, domain.definition);
  libvirtd(*from.machine).definitions.erase(from.uuid);
  libvirtd(*from.machine).unsynced.erase(from.uuid);
  last_start = now();
  note("others migrated a domain");
}

// A rack is cut off, a domain is migrated within it, and its old host is switched off.
void evacuate(Domain& domain, Qemu& from) {
  Machine& old = *from.machine;
  Machine& to = any_host();
  if (to.rack != old.rack || !from.running || from.migrating || domain.managed) return;
  for (Machine& machine : world().machines) {
    if (machine.rack == old.rack) inflict(machine, 3);
  }
  migrate(domain, from, to);
  if (from.alive) return;
  note("others migrated a domain in a rack that was cut off");
  world().after(world().between(0s, 1s), nullptr, [&old] { inflict(old, 2); });
}

// All else is done only to the copy that is the guest, and only where libvirt would allow it.
void use_virsh(const std::string& uuid, Domain& domain) {
  try_to_start(uuid, domain);
  Qemu& qemu = *domain.qemu;
  Machine& machine = *qemu.machine;
  Libvirtd& libvirt = libvirtd(machine);
  if (!qemu.is_the_guest() || libvirt.outages > 0 || world().one_in(3)) return;
  if (world().one_in(4)) return evacuate(domain, qemu);
  const uint64_t action = world().below(4);
  constexpr std::array kNames{"destroy", "suspend or resume", "edit", "migrate"};
  spdlog::info("VIRSH: {} {} on {}", kNames[action], uuid, machine.name);
  const bool is_moving = is_fenced(machine, uuid);
  if (action == 0) {
    qemu.alive = qemu.running = false;
    domain.wish = Wish::kStopped;
    if (is_moving) note("others stopped a moving domain");
  } else if (action == 1) {
    domain.wish = qemu.running ? Wish::kSuspended : Wish::kRunning;
    qemu.running ? static_cast<void>(qemu.running = false) : run_domain(qemu);
  } else if (action == 2) {
    // Before the commit, a fault of the destination may undo such a change.
    const auto record = record_of_domain(uuid);
    const bool keeps_autostart = record && record->has_uncommitted();
    if (!keeps_autostart) domain.definition.autostart = !domain.managed && world().one_in(2);
    libvirt.define(
        uuid, {++domain.definition.version, keeps_autostart ? libvirt.definitions[uuid].autostart
                                                            : domain.definition.autostart});
    if (is_moving) note("others edited a moving domain");
  } else if (!qemu.migrating) {
    migrate(domain, qemu, any_host());
  }
}

void use_virsh_now_and_then(Duration pace) {
  if (!busy) return;
  auto& [uuid, domain] = *std::next(domains().begin(), world().below(domains().size()));
  use_virsh(uuid, domain);
  world().after(world().between(0s, pace), nullptr, [=] { use_virsh_now_and_then(pace); });
}

void audit_safe(const std::string& rack, Time asked) {
  note("a rack was called safe");
  for (const Qemu& qemu : qemus()) {
    require(!qemu.alive || qemu.machine->rack != rack || last_start >= asked,
            "promise 4: {} is called safe, but {} has {}", rack, qemu.machine->name, qemu.uuid);
  }
}

std::shared_ptr<const bool> drain(const std::string& rack) {
  return give_order([rack](control::Coordinator& coordinator) -> Task<> {
    api::DrainRequest request;
    request.add_places(rack);
    api::Drain drain = co_await control::DrainApi(coordinator).start_drain(request, "sim");
    api::WatchDrain watch;
    watch.set_id(drain.id());
    watch.set_wait_ms(1000);
    while (drain.state() != proto::DrainRecord::FINISHED) {
      const Time asked = now();
      drain = co_await control::DrainApi(coordinator).watch_drain(watch);
      if (drain.safe_to_switch_off()) audit_safe(rack, asked);
    }
    finished_drains.push_back(drain);
  });
}

void build_cluster() {
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (const std::string rack : {"r1", "r2", "r3"}) {
    for (const char host : {'a', 'b', 'c'}) {
      add_machine(rack + host, rack);
      world().machines.back().has_libvirt = true;
    }
  }
  for (uint64_t number = 0, count = 2 + world().below(7); number < count; ++number) {
    const std::string uuid = fmt::format("00000000-0000-0000-0000-{:012}", number);
    Domain& domain = domains()[uuid];
    domain.name = number == 2 ? "odd name" : fmt::format("d{}", number == 3 ? 0 : number);
    domain.managed = world().one_in(16);
    domain.definition.autostart = !domain.managed && world().one_in(2);
    Machine& machine = world().machines[kControlHosts + (number == 3 ? 3 : world().below(3))];
    libvirtd(machine).define(uuid, domain.definition);
    run_domain(boot_domain(machine, uuid));
  }
  for (Machine& machine : world().machines) start_daemon(machine, kCap);
}

}  // namespace

void end_daemon(Machine& machine) {
  kill_daemon(machine);
  for (Qemu& qemu : qemus()) {
    if (qemu.machine != &machine) continue;
    if (qemu.arriving && world().one_in(2)) qemu.alive = false;
    qemu.migrating &= qemu.hold.has_value();
  }
}

void lose_power(Machine& machine) {
  cut_power(machine);
  for (auto& [uuid, domain] : domains()) {
    const auto record = record_of_domain(uuid);
    const bool is_winner = record && record->has_uncommitted() && record->owner() == machine.name;
    // A handover may be on its way to the store.
    const bool may_win =
        record && record->move().destination() == machine.name && domain.qemu->hold;
    domain.may_be_off |= domain.qemu->machine == &machine || is_winner || may_win;
    if (!record || !record->has_uncommitted()) continue;
    const auto& older = libvirtd(machine_named(record->uncommitted().move().source())).definitions;
    domain.may_lose_edit |=
        is_winner && older.contains(uuid) && older.at(uuid).version != domain.definition.version;
  }
  for (Qemu& qemu : qemus()) {
    if (qemu.machine == &machine) qemu.alive = qemu.running = false;
  }
}

// The administrator tries each host that has the definition, whether or not the domain is up.
void try_to_start(const std::string& uuid, Domain& domain) {
  for (Machine& machine : world().machines) {
    if (!machine.powered || libvirtd(machine).outages > 0) continue;
    if (!libvirtd(machine).keeps(uuid) || active_on(machine, uuid) != nullptr) continue;
    if (is_fenced(machine, uuid)) {
      note("a move file refused a start");
      continue;
    }
    spdlog::info("VIRSH: start {} on {}", uuid, machine.name);
    domain.wish = Wish::kRunning;
    run_domain(boot_domain(machine, uuid));
    last_start = now();
  }
}

void await_calm(void (*meanwhile)()) {
  for (const Time deadline = now() + kMaxRecovery;; world().run_for(500ms)) {
    const std::string wrong = unfinished_domain_business();
    if (wrong.empty()) return;
    require(now() < deadline, "no progress: {}", wrong);
    if (meanwhile != nullptr) meanwhile();
  }
}

void run_domain_workload(uint64_t seed) {
  world().random.seed(seed);
  enforce_cap(kCap);
  build_cluster();
  write_back_now_and_then();
  send_libvirt_events();
  audit_the_domains();
  world().run_for(world().between(0s, 10s));

  const Time began = now();
  busy = true;
  world().hiccup_odds = std::array{0, 300, 3000}[world().below(3)];
  was_disturbed = world().hiccup_odds != 0;
  world().on_handover = [](const std::string& uuid) {
    const auto record = record_of_domain(uuid);
    if (!busy || !record || !world().one_in(4)) return;
    const std::string& other =
        record->has_move() ? record->move().destination() : record->uncommitted().move().source();
    Machine& end = machine_named(world().one_in(2) ? record->owner() : other);
    const bool is_blackout = world().one_in(16);
    world().after(world().between(0us, 20ms), nullptr,
                  [&end, is_blackout] { is_blackout ? blackout() : strike(end); });
    if (world().one_in(8)) hide_the_ledger(end);
  };
  if (!world().one_in(8)) world().after(world().between(0s, 3s), nullptr, strike_now_and_then);
  if (world().damages_records) damage_records_now_and_then([] { return busy; });
  if (!world().one_in(3)) use_virsh_now_and_then(world().one_in(2) ? 300ms : 5s);
  for (const char* rack : {"r1", "r2"}) {
    stage_if_asked(rack, kCap);
    const auto done = drain(rack);
    world().run_until([&] { return *done; }, 15s);
    if (*done && world().one_in(2)) continue;
    busy = false;
    world().hiccup_odds = 0;
    require(world().run_until([&] { return *done; }, 2 * kMaxRecovery), "no progress: the drain");
  }
  busy = false;
  world().run_for(1100ms);
  world().run_until([] { return faults_in_force == 0; }, 1h);
  await_calm();
  for (const api::Drain& each : finished_drains) audit_resends(each, began, !was_disturbed);
}

}  // namespace gangway::sim
