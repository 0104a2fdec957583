#include "control/fleet/hidden_domains.h"

namespace gangway::control {

bool may_hide_domains(const ClusterView& cluster, const std::string& host) {
  return !cluster.inventory.knows(host) && !cluster.fencing.is_known_off(host);
}

Names racks_that_may_hide_domains(const ClusterView& cluster) {
  Names racks;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    if (may_hide_domains(cluster, host)) racks.insert(stored.record.rack());
  }
  return racks;
}

}  // namespace gangway::control
