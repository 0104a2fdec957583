#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Turns the hosts' proto::Notices into events, since only the coordinator numbers those. Loop only.
Task<> log_notices(ClusterView& cluster);

}  // namespace gangway::control
