#include "control/fleet/roster_evidence.h"

namespace gangway::control::roster {

constexpr uint32_t kFirstProtocolToCheckAutostarts = 9;

bool is_lost(const ClusterView& cluster, const proto::GuestRecord& guest) {
  if (!guest.boot_id().empty()) return !cluster.fencing.evidence(guest).empty();
  const std::string& uuid = guest.definition().libvirt().uuid();
  if (!cluster.inventory.is_outdated_about(guest.owner(), uuid)) return false;
  const proto::MoveRecord* move = cluster.ledger.last_move_of(uuid);
  return move != nullptr && move->domain().keeper() == guest.owner() &&
         !move->domain().boot_id().empty() &&
         !cluster.fencing.evidence(guest.owner(), move->domain().boot_id()).empty();
}

Domains active_domains(const ClusterView& cluster, const std::string& host, const Domains& before) {
  Domains domains;
  for (const std::string& name : cluster.records.guests_of(host)) {
    const proto::GuestRecord& guest = *cluster.records.guest(name);
    if (guest.owner() != host || !would_be_missed(guest.definition()) || is_lost(cluster, guest))
      continue;
    Domain& domain = *domains.Add() = entry_for(guest.definition());
    domain.set_is_moving(guest.has_move() || guest.has_uncommitted());
    const Listing::Domain& listed =
        value_at(cluster.inventory.listing(host).domains, domain.uuid());
    if (listed.disks == 0) continue;
    domain.mutable_disks()->set_digest(listed.disks);
    domain.mutable_disks()->set_defined_unix_ns(listed.defined_unix_ns);
  }
  // A daemon that has just started lists its domains before it has described them.
  for (const Domain& domain : before) {
    if (has(cluster.inventory.listing(host).undescribed, domain.uuid()) &&
        host_that_runs(cluster, domain.guest(), domain.uuid()) == host &&
        std::ranges::count(domains, domain.uuid(), &Domain::uuid) == 0)
      *domains.Add() = domain;
  }
  for (Domain& domain : domains) domain.clear_is_outdated();
  return domains;
}

void note_end_of_boot(const Fencing& fencing, const std::string& host, proto::Roster& roster) {
  if (fencing.is_known_off(host) || fencing.power_of(host, roster.boot_id()).by_administrator() ||
      std::ranges::any_of(roster.active(), &Domain::is_outdated)) {  // it may have been, in the gap
    roster.set_was_confirmed_off(true);
  } else if (!roster.boot_id().empty() && std::ranges::all_of(roster.lost(), &Domain::is_over)) {
    roster.clear_was_confirmed_off();
  }
}

Names hosts_that_define(const ClusterView& cluster, const std::string& uuid) {
  Names hosts = cluster.inventory.owners_of(uuid);
  // The host that has been awarded a domain has its move file until the lost host returns.
  const proto::MoveRecord* move = cluster.ledger.last_move_of(uuid);
  if (move != nullptr && move->domain().has_award() &&
      cluster.inventory.hosts_with(uuid).contains(move->domain().keeper())) {
    hosts.insert(move->domain().keeper());
  }
  std::erase_if(hosts, [&](const std::string& host) {
    return !cluster.racks.live(host) || cluster.inventory.is_outdated_about(host, uuid);
  });
  return hosts;
}

std::string warning_about(const ClusterView& cluster, const std::string& host) {
  const proto::HostRecord* record = cluster.ledger.hosts.find(host);
  if (record == nullptr || record->protocol() >= kFirstProtocolToCheckAutostarts) return "";
  return fmt::format(
      "; {} has not been upgraded, and may autostart a domain that another host runs: see "
      "docs/dead-host.md before you boot it",
      host);
}

}  // namespace gangway::control::roster
