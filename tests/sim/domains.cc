#include "sim/domains.h"

#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

using proto::GuestRecord;
using Wish = Domain::Wish;

constexpr uint64_t kCap = 20'000'000;
constexpr size_t kControlHosts = 3;
constexpr Duration kMaxRecovery = 180s;

bool busy = false;  // faults strike, and the administrator works
int faults_in_force = 0;
Time last_start;  // of a domain, by the administrator or by autostart

Machine& any_host() {
  return world().machines[kControlHosts + world().below(world().machines.size() - kControlHosts)];
}

std::vector<GuestRecord> records_of(const std::string& uuid) {
  std::vector<GuestRecord> records;
  for (const auto& [name, record] : the_store().all<GuestRecord>("guests")) {
    if (record.definition().libvirt().uuid() == uuid) records.push_back(record);
  }
  return records;
}

// What the administrator has done on each host that the ledger may not have heard of.
auto& unreported = *new std::map<std::pair<const Machine*, std::string>, Time>;

bool is_calm(const Machine& machine) {
  return machine.daemon != nullptr && machine.side == 0 && libvirtd(machine).outages == 0 &&
         machine.lost_racks.empty();
}

// A host has had time to report once it has been well for this long.
void forget_what_is_reported() {
  for (auto& [what, since] : unreported) {
    if (!is_calm(*what.first)) since = now();
  }
  std::erase_if(unreported, [](const auto& entry) { return now() > entry.second + 15s; });
  world().after(10ms, nullptr, forget_what_is_reported);
}

void end_daemon(Machine& machine) {
  kill_daemon(machine);
  for (Qemu& qemu : qemus()) {
    if (qemu.machine != &machine) continue;
    qemu.alive &= !qemu.arriving;
    qemu.migrating &= qemu.hold.has_value();
  }
}

void lose_power(Machine& machine) {
  cut_power(machine);
  for (Qemu& qemu : qemus()) {
    if (qemu.machine != &machine || !qemu.alive) continue;
    qemu.alive = qemu.running = false;
    Domain& domain = domains().at(qemu.uuid);
    if (domain.qemu != &qemu && !qemu.hold) continue;
    domain.may_be_booted |= domain.wish == Wish::kSuspended;
    if (domain.managed) domain.wish = Wish::kStopped;
  }
  // A suspended domain is also lost if its arriving copy had just ended with its daemon, or been
  // refused, since nobody is left to say so.
  for (const Qemu& qemu : qemus()) {
    if (qemu.machine != &machine || !qemu.hold) continue;
    Domain& domain = domains().at(qemu.uuid);
    for (const GuestRecord& record : records_of(qemu.uuid)) {
      const bool is_bound_here = (qemu.arriving && record.move().destination() == machine.name) ||
                                 (record.owner() == machine.name && record.has_uncommitted() &&
                                  (qemu.arriving || record.uncommitted().awaits_arrival()));
      domain.may_be_booted |= is_bound_here && domain.wish == Wish::kSuspended;
    }
  }
  for (const auto& [what, since] : unreported) {
    domains().at(what.second).excused |= what.first == &machine;
  }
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
  world().after(world().between(10ms, world().one_in(2) ? 1s : 15s), nullptr, [kind, &machine] {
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

// Its leader still hears from it, so it is not listed as silent.
void hide_the_ledger(Machine& machine) {
  if (!machine.lost_racks.empty()) return;
  spdlog::info("FAULT: {} loses the control hosts", machine.name);
  machine.lost_racks = {""};
  ++faults_in_force;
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
  if (!libvirtd(to).may_start(from.uuid)) return;
  Qemu& arrived = qemus().emplace_back(from);
  arrived.machine = &to;
  from.alive = from.running = false;
  domain.qemu = &arrived;
  libvirtd(*from.machine).note_migrated(from.uuid);
  libvirtd(to).note_stopped(from.uuid, false);
  domain.may_lose_autostart = libvirtd(to).definitions.contains(from.uuid);
  libvirtd(to).define(from.uuid, domain.definition);
  libvirtd(*from.machine).definitions.erase(from.uuid);
  unreported[{&to, from.uuid}] = last_start = now();
  note("others migrated a domain");
}

// A rack is cut off, a domain is migrated within it, and its old host is switched off. That excuses
// nothing, since the new host has it all the time.
void evacuate(Domain& domain, Qemu& from) {
  Machine& old = *from.machine;
  Machine& to = any_host();
  if (to.rack != old.rack || !from.running || from.migrating || domain.managed) return;
  for (Machine& machine : world().machines) {
    if (machine.rack == old.rack) inflict(machine, 3);
  }
  migrate(domain, from, to);
  if (from.alive) return;
  domain.is_evacuated = true;
  note("others migrated a domain in a rack that was cut off");
  world().after(world().between(0s, 1s), nullptr, [&old] { inflict(old, 2); });
}

// The administrator acts only on the copy that is the guest, and only where libvirt would allow it.
void use_virsh(const std::string& uuid, Domain& domain) {
  Qemu& qemu = *domain.qemu;
  Machine& machine = *qemu.machine;
  Libvirtd& libvirt = libvirtd(machine);
  if (domain.excused || !machine.powered || libvirt.outages > 0 || qemu.hold) return;
  if (!libvirt.definitions.contains(uuid) || (!qemu.alive && domain.wish != Wish::kStopped)) return;
  if (!qemu.alive && !libvirt.may_start(uuid)) return;
  const auto follows = [&](const GuestRecord& record) { return record.owner() == machine.name; };
  domain.is_evacuated &= std::ranges::none_of(records_of(uuid), follows);
  if (domain.is_evacuated) return;
  if (qemu.alive && world().one_in(4)) return evacuate(domain, qemu);
  const uint64_t action = qemu.alive ? world().below(4) : 4;
  constexpr std::array kNames{"destroy", "suspend or resume", "edit", "migrate", "start"};
  spdlog::info("VIRSH: {} {} on {}", kNames[action], uuid, machine.name);
  const bool is_moving = std::ranges::any_of(records_of(uuid), &GuestRecord::has_move);
  unreported[{&machine, uuid}] = now();
  if (action == 0) {
    qemu.alive = qemu.running = false;
    domain.wish = Wish::kStopped;
    libvirt.note_stopped(uuid, true);
    if (is_moving) note("others stopped a moving domain");
  } else if (action == 1) {
    domain.wish = qemu.running ? Wish::kSuspended : Wish::kRunning;
    qemu.running ? static_cast<void>(qemu.running = false) : run_domain(qemu);
  } else if (action == 2 && !is_moving) {
    // Nobody can switch off an autostart that has yet to arrive.
    const bool is_unseen = domain.definition.autostart && !libvirt.definitions.contains(uuid);
    domain.definition = {domain.definition.version + 1,
                         (!domain.managed && world().one_in(2)) || is_unseen};
    libvirt.define(uuid, domain.definition);
  } else if (action == 3 && !qemu.migrating) {
    migrate(domain, qemu, any_host());
  } else if (action == 4) {
    domain.wish = Wish::kRunning;
    run_domain(boot_domain(machine, uuid));
    last_start = now();
  }
}

void use_virsh_now_and_then(Duration pace) {
  if (!busy) return;
  auto& [uuid, domain] = *std::next(domains().begin(), world().below(domains().size()));
  use_virsh(uuid, domain);
  world().after(world().between(0s, pace), nullptr, [=] { use_virsh_now_and_then(pace); });
}

std::string what_is_wrong_with(const std::string& uuid, const Domain& domain) {
  const bool is_stopped = domain.wish == Wish::kStopped;
  const auto records = records_of(uuid);
  if (records.size() != (is_stopped ? 0 : 1)) return fmt::format("{} records", records.size());
  size_t definitions = 0;
  for (const Machine& machine : world().machines) {
    const auto definition = libvirtd(machine).definitions.find(uuid);
    const bool is_defined = definition != libvirtd(machine).definitions.end();
    definitions += is_defined;
    if (is_defined && definition->second != domain.definition) return "another definition";
    const Qemu* qemu = active_on(machine, uuid);
    const bool is_owner = !is_stopped && records[0].owner() == machine.name;
    if (is_owner != (qemu != nullptr)) return "a QEMU too many or too few on " + machine.name;
    if (!is_owner) continue;
    if (records[0].state() != GuestRecord::RUNNING) return "a record that is not RUNNING";
    if (!is_defined) return "no definition on its host";
    if (qemu->hold || qemu->running != (domain.wish == Wish::kRunning)) return "the wrong state";
  }
  return definitions == 1 ? "" : fmt::format("{} definitions", definitions);
}

void await_calm() {
  for (const Time deadline = now() + kMaxRecovery;; world().run_for(500ms)) {
    std::string wrong;
    for (const auto& [uuid, domain] : domains()) {
      const std::string found = domain.excused ? "" : what_is_wrong_with(uuid, domain);
      if (!found.empty()) wrong = fmt::format("{} ({}) has {}", domain.name, uuid, found);
    }
    if (wrong.empty()) return;
    require(now() < deadline, "no progress: {}", wrong);
  }
}

void audit_safe(const std::string& rack, Time asked) {
  note("a rack was called safe");
  for (const Qemu& qemu : qemus()) {
    require(!qemu.alive || qemu.machine->rack != rack || last_start >= asked ||
                !is_calm(*qemu.machine) || domains().at(qemu.uuid).excused,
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

void run_domain_workload(uint64_t seed) {
  world().random.seed(seed);
  the_store().observer = [](const std::string& key, const auto&, const std::string& value) {
    require(!key.starts_with("/gangway/guests/") || value.size() < kKiB, "{} is too large", key);
  };
  enforce_cap(kCap);
  build_cluster();
  write_back_now_and_then();
  forget_what_is_reported();
  await_calm();

  busy = true;
  starts_may_fail = world().one_in(2);
  world().hiccup_odds = std::array{0, 300, 3000}[world().below(3)];
  world().on_handover = [](const std::string& uuid) {
    for (const GuestRecord& record : records_of(uuid)) {
      if (!busy || !record.has_move() || !world().one_in(4)) continue;
      Machine& end =
          machine_named(world().one_in(2) ? record.owner() : record.move().destination());
      world().after(world().between(0us, 20ms), nullptr, [&end] { strike(end); });
      if (world().one_in(8)) hide_the_ledger(end);
    }
  };
  if (!world().one_in(8)) world().after(world().between(0s, 3s), nullptr, strike_now_and_then);
  if (world().damages_records) damage_records_now_and_then([] { return busy; });
  if (!world().one_in(3)) use_virsh_now_and_then(world().one_in(2) ? 300ms : 5s);
  for (const char* rack : {"r1", "r2"}) {
    const auto done = drain(rack);
    world().run_until([&] { return *done; }, 15s);
    if (*done && world().one_in(2)) continue;
    busy = starts_may_fail = false;
    world().hiccup_odds = 0;
    require(world().run_until([&] { return *done; }, 2 * kMaxRecovery), "no progress: the drain");
  }
  busy = starts_may_fail = false;
  world().run_for(1100ms);
  world().run_until([] { return faults_in_force == 0; }, 1h);
  await_calm();
  for (const auto& [uuid, domain] : domains()) {
    if (domain.excused) note("a host lost power before it could report");
  }
}

}  // namespace gangway::sim
