#include "control/inventory/hidden_domains.h"

#include "proto/api.pb.h"

namespace gangway::control {
namespace {

bool was_emptied(const Records& records, const std::string& host) {
  const auto has_emptied_it = [&](const auto& entry) {
    const auto& [drain, revision] = entry.second;
    const auto has_kept_out = [&](const std::string& place) {
      return records.place(place).cordoned() && records.place(place).cordoned_after() <= revision;
    };
    api::Drain summary;
    return records.covers(drain, host) &&
           (has_kept_out(host) || has_kept_out(records.rack_of(host))) &&
           summary.ParseFromString(drain.summary()) && summary.safe_to_switch_off();
  };
  return std::ranges::any_of(records.ledger.drains.all(), has_emptied_it);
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
