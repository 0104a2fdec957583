#include "control/inventory/hidden_domains.h"

#include "control/drain/safety.h"

namespace gangway::control {
namespace {

bool was_emptied(const Records& records, const std::string& host) {
  if (!records.cordoned(host)) return false;
  const etcd::Revision emptied = last_emptied(records)[host];
  return std::ranges::any_of(
      std::array{host, records.rack_of(host)}, [&](const std::string& place) {
        return records.place(place).cordoned() && records.place(place).cordoned_after() < emptied;
      });
}

}  // namespace

bool may_hide_domains(const ClusterView& cluster, const std::string& host) {
  return !cluster.inventory.knows(host) && !cluster.fencing.is_known_off(host) &&
         !was_emptied(cluster.records, host);
}

Names racks_that_may_hide_domains(const ClusterView& cluster) {
  Names racks;
  for (const auto& [host, stored] : cluster.ledger.hosts.all()) {
    if (may_hide_domains(cluster, host)) racks.insert(stored.record.rack());
  }
  return racks;
}

}  // namespace gangway::control
