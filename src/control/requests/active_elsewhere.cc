#include "control/requests/active_elsewhere.h"

#include "control/coordinator/reconciler.h"
#include "control/fleet/holders.h"

namespace gangway::control {
namespace {

// An administrator who has confirmed the host off may have started these anywhere, a moment ago.
bool may_have_been_restarted(const ClusterView& cluster, const Names& uuids,
                             const std::string& host) {
  const auto is_down = [&](const Rosters::Domain& domain) {
    return !domain.is_over() && uuids.contains(domain.uuid());
  };
  return cluster.ledger.power.revision(host) != 0 &&
         std::ranges::any_of(cluster.rosters.of(host).lost(), is_down);
}

// A list can be old, so those that have such a domain by their lists are asked too. All hosts of a
// site may boot at once, and so no boot asks the whole fleet without cause.
Names hosts_to_ask(const ClusterView& cluster, const Names& uuids, const std::string& caller) {
  Names hosts;
  if (may_have_been_restarted(cluster, uuids, caller)) {
    for (const auto& [host, stored] : cluster.ledger.hosts.readable()) hosts.insert(host);
  }
  for (const std::string& uuid : uuids) hosts.merge(cluster.inventory.hosts_with(uuid));
  std::erase_if(hosts, [&](auto& host) { return host == caller || !cluster.racks.live(host); });
  return hosts;
}

}  // namespace

Task<proto::Inventory> active_elsewhere(Coordinator& coordinator, proto::Inventory asked,
                                        std::string caller) {
  if (asked.domains_size() > Listing::kMaxDomains)
    throw Error(Error::kInvalid, "a host can have at most {} domains", Listing::kMaxDomains);
  Names uuids;
  for (const auto& domain : asked.domains()) uuids.insert(domain.definition().libvirt().uuid());
  const auto reconciler = co_await coordinator.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const HostSurvey survey = co_await survey_hosts(cluster, hosts_to_ask(cluster, uuids, caller));
  LastSeen seen(cluster);
  proto::Inventory active;
  for (const std::string& uuid : uuids) {
    // In the pause of a move, it runs on no host.
    const proto::GuestRecord* moving = cluster.ledger.guests.find(cluster.records.moving_as(uuid));
    const bool is_certain = !holders_of(uuid, survey).running.empty() ||
                            (moving != nullptr && moving->owner() != caller &&
                             !moving->definition().libvirt().is_shut_off());
    Holders listed = seen.holders_of(uuid).without({caller});
    listed.running.merge(listed.last_ran);
    // If the caller has run it since, that list is from before it came there.
    const auto may_run_it = [&](const std::string& host) {
      return !survey.of(host).listing &&
             cluster.inventory.listing(host).domains.at(uuid).later_on != caller;
    };
    if (!is_certain && std::ranges::none_of(listed.running, may_run_it)) continue;
    proto::Inventory::Domain& domain = *active.add_domains();
    domain.mutable_definition()->mutable_libvirt()->set_uuid(uuid);
    if (is_certain) domain.set_state(proto::Inventory::Domain::ACTIVE);
  }
  co_return active;
}

}  // namespace gangway::control
