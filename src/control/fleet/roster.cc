#include "control/fleet/roster.h"

#include "ledger/rules/domains.h"
#include "ledger/server/disputes.h"

namespace gangway::control {

// Before a handover only the domain's user, or its host's failure, can have stopped it.
bool has_left_down(const proto::MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  return verdict.is_shut_off() && roster::would_be_missed(verdict.definition()) &&
         (move.handed_over_unix_ms() != 0 || verdict.has_award());
}

namespace roster {

Domain entry_for(const proto::GuestDefinition& guest) {
  Domain domain;
  domain.set_guest(guest.name());
  domain.set_uuid(guest.libvirt().uuid());
  domain.set_memory_bytes(guest.memory_bytes());
  domain.set_vcpus(guest.vcpus());
  domain.set_tenant(guest.tenant());
  domain.set_group(guest.group());
  return domain;
}

bool would_be_missed(const proto::GuestDefinition& guest) {
  return guest.has_libvirt() && !guest.libvirt().is_shut_off() && !ledger::is_trial(guest);
}

void erase(Domains& domains, const std::string& uuid) {
  erase_if(domains, [&](const Domain& each) { return each.uuid() == uuid; });
}

void add_loss(proto::Roster& roster, Domain domain, etcd::Revision revision) {
  erase(*roster.mutable_lost(), domain.uuid());
  domain.set_lost_after(revision);
  domain.set_is_over(domain.uuid().empty());  // no list will ever show those running again
  *roster.add_lost() = std::move(domain);
}

void add_loss_by(const proto::MoveRecord& move, proto::Roster& roster, etcd::Revision revision) {
  Domain domain = entry_for(move.domain().definition());
  const auto is_known = [&](auto& each) { return each.uuid() == domain.uuid() && !each.is_over(); };
  if (std::ranges::any_of(roster.lost(), is_known)) return;
  domain.set_guest(move.guest());
  domain.set_by_move(true);
  add_loss(roster, std::move(domain), revision);
}

Names essence_of(const Records& records, const proto::Roster& roster) {
  Names facts{roster.boot_id(), roster.was_confirmed_off() ? "confirmed off" : ""};
  for (Domain domain : roster.active()) {
    domain.clear_is_moving();
    if (domain.has_disks()) domain.mutable_disks()->clear_defined_unix_ns();
    if (records.moving_as(domain.uuid()).empty()) facts.insert(domain.SerializeAsString());
  }
  for (const Domain& domain : roster.lost()) facts.insert(domain.SerializeAsString());
  for (const Domain& domain : roster.stopped()) facts.insert("stopped " + domain.uuid());
  return facts;
}

void note_stops(const Listing& listing, const Domains& active, proto::Roster& roster) {
  Domains& stopped = *roster.mutable_stopped();
  erase_if(stopped, [&](const Domain& each) {
    return !listing.domains.contains(each.uuid()) ||
           std::ranges::count(active, each.uuid(), &Domain::uuid) > 0;
  });
  for (const Domain& domain : roster.active()) {
    if (!listing.domains.contains(domain.uuid()) || listing.has_process_of(domain.uuid())) continue;
    erase(stopped, domain.uuid());
    Domain& added = *stopped.Add();
    added.set_uuid(domain.uuid());
    if (domain.has_disks()) *added.mutable_disks() = domain.disks();
  }
}

bool is_complete(const proto::Roster& roster) {
  return !roster.boot_id().empty() && std::ranges::count(roster.active(), "", &Domain::uuid) == 0;
}

void outdate(proto::Roster& roster) {
  if (is_complete(roster)) roster.add_active();
  for (Domain& domain : *roster.mutable_active()) domain.set_is_outdated(true);
  for (Domain& domain : *roster.mutable_lost()) domain.set_is_outdated(true);
}

std::string describe_loss(const Domain& lost, const std::string& host) {
  if (lost.by_move()) return "its move left it shut off on " + host;
  if (!lost.is_outdated()) return "it went down with " + host;
  return fmt::format("it ran on {} before a restore or upgrade, and that host has since gone down",
                     host);
}

std::string describe_doubt(const std::string& unaccounted_host) {
  return fmt::format("; {} may run it, so first bring that host back, or confirm it off",
                     unaccounted_host);
}

proto::Roster brought_up_to_date(const Records& records, const std::string& host,
                                 proto::Roster roster, const Names& moves) {
  const ledger::Ledger& ledger = records.ledger;
  for (const std::string& name : moves) {
    const auto& [move, revision] = value_at(ledger.moves.readable(), name);
    const proto::Verdict& verdict = move.domain();
    const std::string& uuid = verdict.definition().libvirt().uuid();
    const proto::MoveRecord* last = ledger.last_move_of(uuid);
    if (revision <= roster.as_of() || last == nullptr || !would_be_missed(verdict.definition()))
      continue;
    if (last->domain().keeper() != host) {
      erase(*roster.mutable_active(), uuid);
    } else if (last == &move && has_left_down(move)) {
      erase(*roster.mutable_active(), uuid);
      add_loss_by(move, roster, revision);
    } else if (last == &move && move.outcome() == proto::MoveRecord::COMMITTED &&
               verdict.boot_id() == roster.boot_id()) {
      erase(*roster.mutable_active(), uuid);
      *roster.add_active() = entry_for(verdict.definition());
    }
  }
  for (Domain& domain : *roster.mutable_active())
    domain.set_is_moving(!records.moving_as(domain.uuid()).empty());
  if (roster.as_of() < ledger::lost_until(ledger)) outdate(roster);
  return roster;
}

}  // namespace roster
}  // namespace gangway::control
