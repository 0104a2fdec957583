#include "sim/safe_audit.h"

#include <ranges>

#include "sim/fakes/libvirt.h"
#include "sim/maintenance.h"

namespace gangway::sim {
namespace {

struct Promise {
  std::string administrator;
  std::string place;
  Basis basis;
  size_t older_qemus = qemus().size();
};

struct Release {
  std::string administrator;
  Names places;
  std::optional<Basis> only;
  Time ended = Time::max();

  bool covers(const Promise& promise) const {
    return (administrator == GivingUp::kEverybody || administrator == promise.administrator) &&
           places.contains(promise.place) && only.value_or(promise.basis) == promise.basis;
  }
};

auto& promises = *new std::vector<Promise>;
auto& releases = *new std::vector<Release>;
auto& brought = *new std::set<const Qemu*>;  // by Gangway, and not by virsh or an autostart

bool is_in(const std::string& place, const Machine& machine) {
  return place == machine.name || place == machine.rack;
}

// Whether libvirt has booted the domain there since the promise, and it is still defined there
// and shut off. To settle its failed move on that host brings nothing into the place, and nor does
// the autostart that this move has held up.
bool stays_where_virsh_put_it(const Promise& promise, const Machine& machine,
                              const std::string& uuid) {
  if (active_on(machine, uuid) != nullptr || !libvirtd(machine).keeps(uuid)) return false;
  for (const Qemu& qemu : qemus() | std::views::drop(promise.older_qemus) | std::views::reverse) {
    if (qemu.uuid == uuid && qemu.machine == &machine) return qemu.was_booted;
  }
  return false;
}

void check_entry(Machine& machine, const std::string& uuid) {
  const Domain& domain = domains().at(uuid);
  if (domain.qemu->machine == &machine) brought.insert(domain.qemu);
  const std::string why = why_it_may_go_down(machine.rack);
  require(why.empty(), "promise 4: {} enters {}, while {}", domain.name, machine.name, why);
  for (const Promise& promise : promises) {
    require(!is_in(promise.place, machine) || stays_where_virsh_put_it(promise, machine, uuid),
            "promise 4: {} enters {}, while {} relies on a {} that has called {} safe", domain.name,
            machine.name, promise.administrator, promise.basis == Basis::kRoll ? "roll" : "drain",
            promise.place);
  }
}

}  // namespace

void audit_entries() {
  world().on_entry = check_entry;
  world().on_started = [](const std::string& uuid) { brought.insert(domains().at(uuid).qemu); };
}

// A QEMU that is newer than the question may be newer than the evidence too.
void check_is_safe(const Terminal& terminal, const std::string& place) {
  for (const Qemu& qemu : qemus() | std::views::take(terminal.asked.qemus)) {
    require(!qemu.alive || !is_in(place, *qemu.machine),
            "promise 4: {} is called safe, but {} has {}", place, qemu.machine->name,
            domains().at(qemu.uuid).name);
  }
}

void rely_on(const Terminal& terminal, const std::string& place, Basis basis, Time since) {
  check_is_safe(terminal, place);
  const Promise promise{terminal.administrator(), place, basis};
  const auto ends_it = [&](const Release& each) {
    return each.ended >= since && each.covers(promise);
  };
  if (std::ranges::any_of(releases, ends_it)) return note("a cordon was given up before \"safe\"");
  terminal.say("is told that {} is safe", place);
  for (const Qemu* qemu : brought) {
    require(!qemu->alive || !is_in(place, *qemu->machine),
            "promise 4: {} is called safe, but {} has just been given {}", place,
            qemu->machine->name, domains().at(qemu->uuid).name);
  }
  for (const Promise& other : promises) {
    if (other.place == place && other.administrator != promise.administrator)
      note("two administrators relied on one place");
  }
  promises.push_back(promise);
}

Names closed_places() {
  Names places;
  for (const Promise& promise : promises) places.insert(promise.place);
  for (const Machine& machine : world().machines) {
    if (!why_it_may_go_down(machine.rack).empty()) places.insert(machine.rack);
  }
  return places;
}

GivingUp::GivingUp(std::string administrator, Names places, std::optional<Basis> only)
    : number_(releases.size()) {
  const Release& release = releases.emplace_back(std::move(administrator), std::move(places), only);
  std::erase_if(promises, [&](const Promise& promise) { return release.covers(promise); });
  for (const Promise& promise : promises) {
    if (release.places.contains(promise.place)) note("a place was given up, but not by all");
  }
}

GivingUp::~GivingUp() { releases[number_].ended = now(); }

}  // namespace gangway::sim
