#include "sim/domain_audit.h"

#include "ledger/rules/domains.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

using proto::GuestRecord;
using proto::MoveRecord;
using Wish = Domain::Wish;

// A host that is off counts too, since it may return at any moment.
void check_places() {
  for (auto& [uuid, domain] : domains()) {
    std::vector<std::string> places;
    size_t definitions = 0;
    for (const Machine& machine : world().machines) {
      if (!libvirtd(machine).keeps(uuid)) continue;
      ++definitions;
      const Qemu* qemu = active_on(machine, uuid);
      if ((qemu != nullptr && qemu->is_the_guest()) || !is_fenced(machine, uuid))
        places.push_back(machine.name);
    }
    require(definitions > 0, "promise 3: no host has the definition of {}", domain.name);
    require(places.size() <= 1, "promise 2: {} runs or can be started on {}", domain.name,
            fmt::join(places, " and "));
    if (!domain.qemu->is_the_guest()) continue;
    require(libvirtd(*domain.qemu->machine).definitions.contains(uuid),
            "promise 3: {} is not defined where it runs", domain.name);
    if (!(domain.may_be_off || domain.may_lose_edit) || is_fenced(*domain.qemu->machine, uuid))
      continue;
    // An excuse ends with the move that it was for.
    domain.may_be_off = false;
    if (std::exchange(domain.may_lose_edit, false))
      domain.definition.version = libvirtd(*domain.qemu->machine).definitions.at(uuid).version;
  }
  world().after(20ms, nullptr, check_places);
}

void check_write(const std::string& key, const std::string& before, const std::string& after) {
  if (GuestRecord guest; key.starts_with("/gangway/guests/") && guest.ParseFromString(after)) {
    require(after.size() < kKiB, "{} is too large", key);
    require(after.empty() || guest.has_move() || guest.has_uncommitted(), "{} is not moving", key);
  }
  MoveRecord was;
  MoveRecord move;
  if (!key.starts_with("/gangway/moves/") || after.empty() || !move.ParseFromString(after)) return;
  const bool was_decided = !before.empty() && was.ParseFromString(before);
  if (const auto& award = move.domain().award(); award.id() != was.domain().award().id()) {
    Domain& domain = domains().at(move.domain().definition().libvirt().uuid());
    require(!domain.is_disk_in_doubt || !award.disks().empty() ||
                move.domain().keeper() == move.destination(),
            "{} is settled without its disk", domain.name);
    require(!was_decided || was.outcome() == move.outcome(), "an award changes a move's outcome");
    domain.is_disk_in_doubt = false;
    domain.is_returned = true;  // so only its administrator starts it
    return;
  }
  if (was_decided) {
    return require(
        was.outcome() == move.outcome() && was.domain().keeper() == move.domain().keeper(),
        "promise 2: a move of {} has two outcomes", move.guest());
  }
  note("a move was " + MoveRecord::Outcome_Name(move.outcome()));
  if (move.domain().is_shut_off() && move.domain().keeper() == move.source()) {
    Domain& domain = domains().at(move.domain().definition().libvirt().uuid());
    domain.is_returned = true;
    domain.is_disk_in_doubt = domain.has_disk;
    note(machine_named(move.destination()).powered ? "a destination gave a domain back"
                                                   : "a domain returned from a host that was off");
  }
  if (move.outcome() != MoveRecord::COMMITTED) return;
  const std::string& uuid = move.domain().definition().libvirt().uuid();
  require(!libvirtd(machine_named(move.destination())).unsynced.contains(uuid) &&
              the_store().entries.contains(
                  ledger::saved_domain_key(move.domain().definition().libvirt())),
          "promise 4: {} is committed before it is saved", move.guest());
}

std::string what_is_wrong_with(const std::string& uuid, const Domain& domain) {
  if (record_of_domain(uuid)) return "a record";
  const bool is_up = domain.qemu->alive;
  size_t definitions = 0;
  for (const Machine& machine : world().machines) {
    if (is_fenced(machine, uuid)) return "a move file on " + machine.name;
    const Qemu* qemu = active_on(machine, uuid);
    if (qemu != nullptr && qemu != domain.qemu) return "a QEMU too many on " + machine.name;
    const auto found = libvirtd(machine).definitions.find(uuid);
    if (!libvirtd(machine).keeps(uuid)) continue;
    ++definitions;
    if (found->second.autostart != domain.definition.autostart) return "another autostart";
    if (found->second != domain.definition && !domain.may_lose_edit) return "another definition";
    if (libvirtd(machine).unsynced.contains(uuid)) return "no synced TPM";
    if (!is_up && !domain.is_returned && domain.owed_autostart.contains(&machine))
      return "missed its autostart";
  }
  if (definitions != 1) return fmt::format("{} definitions", definitions);
  if (!is_up) return domain.wish == Wish::kStopped || domain.may_be_off ? "" : "ended for nothing";
  const bool is_as_wished = domain.qemu->running == (domain.wish == Wish::kRunning);
  return domain.qemu->is_the_guest() && is_as_wished ? "" : "the wrong state";
}

}  // namespace

void audit_the_domains() {
  the_store().observer = check_write;
  check_places();
}

std::string unfinished_domain_business() {
  for (const auto& [uuid, domain] : domains()) {
    const std::string found = what_is_wrong_with(uuid, domain);
    if (!found.empty()) return fmt::format("{} ({}) has {}", domain.name, uuid, found);
  }
  for (const auto& [name, move] : the_store().all<MoveRecord>("moves")) {
    if (!move.domain().unsettled().empty())
      return fmt::format("{} has not settled move {}", move.domain().unsettled(0), name);
  }
  return "";
}

std::optional<GuestRecord> record_of_domain(const std::string& uuid) {
  for (const auto& [name, record] : the_store().all<GuestRecord>("guests")) {
    if (record.definition().libvirt().uuid() == uuid) return record;
  }
  return std::nullopt;
}

}  // namespace gangway::sim
