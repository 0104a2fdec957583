#include "control/controllers/domain_search.h"

namespace gangway::control {
namespace {

constexpr Duration kRoundInterval = 5s;

Names third_hosts(const ClusterView& cluster, const proto::GuestRecord& guest) {
  Names hosts;
  for (const auto& [host, stored] : cluster.ledger.hosts.all()) {
    if (stored.record.has_libvirt()) hosts.insert(host);
  }
  hosts.erase(guest.uncommitted().move().source());
  hosts.erase(guest.owner());
  return hosts;
}

}  // namespace

Names hosts_that_may_have(const ClusterView& cluster, const proto::GuestRecord& guest) {
  const std::string& uuid = guest.definition().libvirt().uuid();
  Names hosts = cluster.inventory.silent_hosts();
  hosts.erase(guest.uncommitted().move().source());
  hosts.erase(guest.owner());
  for (const std::string& host : third_hosts(cluster, guest)) {
    const Listing& listing = cluster.inventory.listing(host);
    // The file of an earlier move keeps others' migrations out.
    const bool is_fenced = std::ranges::count(listing.fences, uuid, &proto::Inventory::Fence::uuid);
    if (cluster.fencing.is_known_off(host) || (listing.domains.contains(uuid) && !is_fenced))
      hosts.insert(host);
  }
  return hosts;
}

bool DomainSearch::is_nowhere(ClusterView& cluster, const proto::GuestRecord& guest) {
  const std::string& uuid = guest.definition().libvirt().uuid();
  const Names hosts = third_hosts(cluster, guest);
  const auto has_lacked_it = [&](const std::string& host) {
    const auto& left_at = cluster.inventory.listing(host).left_at;
    return cluster.inventory.has_answered(host, *round_began_) &&
           (!left_at.contains(uuid) || left_at.at(uuid) < *round_began_);
  };
  if (round_began_ && std::ranges::all_of(hosts, has_lacked_it) &&
      hosts_that_may_have(cluster, guest).empty()) {
    return true;
  }
  if (round_began_ && now() < *round_began_ + kRoundInterval) return false;
  round_began_ = now();
  for (const std::string& host : hosts) {
    cluster.term.start("looking for " + guest.definition().name(),
                       [&cluster, host] { return cluster.inventory.look_at(host); });
  }
  return false;
}

}  // namespace gangway::control
