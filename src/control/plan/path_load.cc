#include "control/plan/path_load.h"

namespace gangway::control {

HostLoad::Move load_of(const ClusterView& cluster, const Survey& survey,
                       const proto::DrainRecord& drain, const PlannedPath& path) {
  const uint64_t cap =
      cluster.records.cap_within(cluster.records.rack_of(path.source), drain.cap_bits_per_second());
  const proto::HostRecord* source = cluster.ledger.hosts.find(path.source);
  const proto::HostRecord* destination = cluster.ledger.hosts.find(path.destination);
  return {.source = source,
          .destination = destination,
          .free_source_cores = survey.free_cores(source),
          .free_destination_cores = survey.free_cores(destination),
          .group = cluster.records.groups.find(path.guest.group()),
          .is_domain = path.is_domain,
          .cost = path.is_domain ? cluster.cost_of_domains : 1,
          .work = path.work,
          .nonzero_bytes = survey.content(path.guest)->nonzero_bytes,
          .staged_bytes =
              survey.staged_bytes(path.guest.name(), cluster.records.rack_of(path.destination)),
          .uplink_seconds = 8 * path.core_bytes / cap};
}

}  // namespace gangway::control
