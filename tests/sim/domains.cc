#include "sim/domains.h"

#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/staging.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

using Wish = Domain::Wish;

constexpr size_t kControlHosts = 3;
constexpr Duration kMaxRecovery = 180s;

Machine& any_host() {
  return world().machines[kControlHosts + world().below(world().machines.size() - kControlHosts)];
}

// A rack is cut off, a domain is migrated within it, and its old host is switched off.
void evacuate(Domain& domain, Qemu& from) {
  Machine& old = *from.machine;
  Machine& to = any_host();
  if (to.rack != old.rack || !from.running || from.migrating || domain.managed) return;
  for (Machine& machine : world().machines) {
    if (machine.rack == old.rack) inflict(machine, Fault::kPartition);
  }
  migrate_with_virsh(domain, from, to);
  if (from.alive) return;
  note("others migrated a domain in a rack that was cut off");
  world().after(world().between(0s, 1s), nullptr, [&old] { inflict(old, Fault::kPowerLoss); });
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
    migrate_with_virsh(domain, qemu, any_host());
  }
}

void use_virsh_now_and_then(Duration pace) {
  if (!domain_faults().are_striking) return;
  auto& [uuid, domain] = *std::next(domains().begin(), world().below(domains().size()));
  use_virsh(uuid, domain);
  world().after(world().between(0s, pace), nullptr, [=] { use_virsh_now_and_then(pace); });
}

void audit_safe(const std::string& rack, Time asked) {
  note("a rack was called safe");
  for (const Qemu& qemu : qemus()) {
    require(!qemu.alive || qemu.machine->rack != rack || world().last_start >= asked,
            "promise 4: {} is called safe, but {} has {}", rack, qemu.machine->name, qemu.uuid);
  }
}

void build_cluster() {
  add_libvirt_hosts(/*in_each_rack=*/3);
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
  start_domain_cluster();
}

}  // namespace

void add_libvirt_hosts(int in_each_rack) {
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (const std::string rack : {"r1", "r2", "r3"}) {
    for (int host = 0; host < in_each_rack; ++host) {
      add_machine(rack + static_cast<char>('a' + host), rack);
      world().machines.back().has_libvirt = true;
    }
  }
}

void start_domain_cluster() {
  enforce_cap(kDomainCap);
  for (Machine& machine : world().machines) start_daemon(machine, kDomainCap);
  write_back_now_and_then();
  send_libvirt_events();
  audit_the_domains();
}

std::shared_ptr<const api::Drain> drain_domains(const std::string& rack, const std::string& to) {
  return drain_domain_racks({rack}, to);
}

std::shared_ptr<const api::Drain> drain_domain_racks(const std::vector<std::string>& racks,
                                                     const std::string& to,
                                                     std::optional<Duration> max_pause) {
  const auto finished = std::make_shared<api::Drain>();
  give_order([=](control::Coordinator& coordinator) -> Task<> {
    api::DrainRequest request;
    request.mutable_places()->Add(racks.begin(), racks.end());
    if (!to.empty()) request.add_to(to);
    if (max_pause) request.set_max_pause_us(to_microseconds(*max_pause));
    api::Drain drain = co_await control::DrainApi(coordinator).start_drain(request, "sim");
    api::WatchDrain watch;
    watch.set_id(drain.id());
    watch.set_wait_ms(1000);
    while (drain.state() != proto::DrainRecord::FINISHED) {
      const Time asked = now();
      drain = co_await control::DrainApi(coordinator).watch_drain(watch);
      if (!drain.safe_to_switch_off()) continue;
      for (const std::string& rack : racks) audit_safe(rack, asked);
    }
    *finished = drain;
  });
  return finished;
}

void migrate_with_virsh(Domain& domain, Qemu& from, Machine& to) {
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
  world().last_start = now();
  note("others migrated a domain");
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
    world().last_start = now();
  }
}

std::string host_advised_for(const api::Vm& vm) {
  const std::string command = fmt::format("gangway vm settle {} --on ", vm.name());
  const size_t at = vm.last_error().find(command);
  if (at == std::string::npos) return "";
  const std::string rest = vm.last_error().substr(at + command.size());
  return rest.starts_with("HOST") ? domains().at(vm.uuid()).qemu->machine->name : rest.substr(0, 3);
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
  build_cluster();
  world().run_for(world().between(0s, 10s));

  const Time began = now();
  begin_domain_faults();
  if (world().damages_records)
    damage_records_now_and_then([] { return domain_faults().are_striking; });
  if (!world().one_in(3)) use_virsh_now_and_then(world().one_in(2) ? 300ms : 5s);
  std::vector<std::shared_ptr<const api::Drain>> drains;
  for (const char* rack : {"r1", "r2"}) {
    stage_if_asked(rack, kDomainCap);
    const auto drain = drains.emplace_back(drain_domains(rack));
    const auto is_done = [&] { return drain->state() == proto::DrainRecord::FINISHED; };
    if (world().run_until(is_done, 15s) && world().one_in(2)) continue;
    stop_domain_faults();
    require(world().run_until(is_done, 2 * kMaxRecovery), "no progress: the drain");
  }
  stop_domain_faults();
  world().run_for(1100ms);
  world().run_until([] { return domain_faults().in_force == 0; }, 1h);
  await_calm();
  for (const auto& drain : drains) audit_resends(*drain, began, !domain_faults().have_struck);
}

}  // namespace gangway::sim
