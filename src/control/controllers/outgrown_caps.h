#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Pauses those of these gangs whose cap the store has outgrown in that rack. Their traffic and the
// store's could pass it together. Loop only.
Task<> pause_outgrown(ClusterView& cluster, std::string rack, std::vector<proto::Gang> gangs);

}  // namespace gangway::control
