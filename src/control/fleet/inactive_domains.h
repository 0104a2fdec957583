#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// The domains that are shut off on a drain's hosts, as in api::Drain. What `earlier` has of a host
// stays, unless that host has given its list.
std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain,
                                          std::vector<std::string> earlier = {});

}  // namespace gangway::control
