#include "sim/domain_faults.h"

#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/fakes/libvirt.h"

namespace gangway::sim {
namespace {

void hold_for(Duration length, std::function<void()> undo) {
  ++domain_faults().in_force;
  domain_faults().have_struck = true;
  world().after(length, nullptr, [undo = std::move(undo)] {
    --domain_faults().in_force;
    undo();
  });
}

void strike(Machine& machine) {
  using enum Fault;
  constexpr std::array kFaults{kKill, kKill, kPowerLoss, kPartition, kNoLibvirtd};
  inflict(machine, machine.rack.empty() ? kKill : kFaults[world().below(kFaults.size())]);
}

void blackout() {
  note("fault: blackout");
  for (Machine& machine : world().machines) inflict(machine, Fault::kPowerLoss);
}

// Its leader still hears from it, so it is not listed as silent.
void hide_the_ledger(Machine& machine) {
  if (!machine.lost_racks.empty()) return;
  spdlog::info("FAULT: {} loses the control hosts", machine.name);
  machine.lost_racks = {""};
  hold_for(world().between(10s, 25s), [&machine] { machine.lost_racks.clear(); });
}

void strike_now_and_then() {
  if (!domain_faults().are_striking) return;
  strike(world().machines[world().below(world().machines.size())]);
  world().after(world().between(0s, 6s), nullptr, strike_now_and_then);
}

void strike_in_handover(const std::string& uuid) {
  const auto record = record_of_domain(uuid);
  if (!domain_faults().are_striking || !record || !world().one_in(4)) return;
  const std::string& other =
      record->has_move() ? record->move().destination() : record->uncommitted().move().source();
  Machine& end = machine_named(world().one_in(2) ? record->owner() : other);
  const bool is_blackout = world().one_in(16);
  world().after(world().between(0us, 20ms), nullptr,
                [&end, is_blackout] { is_blackout ? blackout() : strike(end); });
  if (world().one_in(8)) hide_the_ledger(end);
}

}  // namespace

DomainFaults& domain_faults() {
  static DomainFaults faults;
  return faults;
}

void begin_domain_faults() {
  domain_faults().are_striking = true;
  world().hiccup_odds = std::array{0, 300, 3000}[world().below(3)];
  domain_faults().have_struck |= world().hiccup_odds != 0;
  world().on_handover = strike_in_handover;
  if (!world().one_in(8)) world().after(world().between(0s, 3s), nullptr, strike_now_and_then);
}

void stop_domain_faults() {
  domain_faults().are_striking = false;
  world().hiccup_odds = 0;
}

void inflict(Machine& machine, Fault fault) {
  inflict(machine, fault, world().between(10ms, world().one_in(2) ? 1s : 15s));
}

void inflict(Machine& machine, Fault fault, Duration length) {
  if (!machine.powered || (fault == Fault::kStop && machine.daemon == nullptr)) return;
  constexpr std::array kNames{"kill", "power loss", "partition", "no libvirtd", "stop"};
  spdlog::info("FAULT: {} on {}, for {}", kNames[static_cast<int>(fault)], machine.name,
               format_duration(length));
  if (fault == Fault::kKill) end_daemon(machine);
  if (fault == Fault::kPowerLoss) lose_power(machine);
  if (fault == Fault::kPartition) machine.side = 1;
  if (fault == Fault::kNoLibvirtd) ++libvirtd(machine).outages;
  if (fault == Fault::kStop) machine.daemon->stopped = true;
  machine.out_until = std::max(machine.out_until, now() + length);
  hold_for(length, [fault, &machine, daemon = machine.daemon] {
    if (fault == Fault::kPowerLoss) switch_on(machine);
    if (fault == Fault::kPartition) machine.side = 0;
    if (fault == Fault::kNoLibvirtd) --libvirtd(machine).outages;
    if (fault == Fault::kStop) world().resume(*daemon);
    start_daemon(machine, kDomainCap);
  });
}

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

void switch_on(Machine& machine) {
  if (machine.powered) return;
  spdlog::info("{} returns", machine.name);
  restore_power(machine);
  autostart_domains(machine);
  world().last_start = now();
  start_daemon(machine, kDomainCap);
}

}  // namespace gangway::sim
