#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// All the domains that are shut off on a drain's hosts, each as "NAME on HOST".
std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain);

// Brings that list of `progress` up to date, with its totals. What it has of a host stays, unless
// that host has given its list.
void update_inactive_domains(const ClusterView& cluster, const proto::DrainRecord& drain,
                             api::Drain& progress);

}  // namespace gangway::control
