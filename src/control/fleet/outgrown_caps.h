#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Pauses those of these gangs whose cap the store has outgrown in that rack. Their traffic and the
// store's could pass it together. Loop only.
Task<> pause_outgrown(ClusterView& cluster, std::string rack, std::vector<proto::Gang> gangs);

// Tells the store's supervisors the most room that a member may take to catch up, if there is such
// a limit: see etcd/room_limit.h. Returns whether that is stored. Loop only.
Task<bool> publish_room_limit(ClusterView& cluster, std::optional<uint64_t> room);

}  // namespace gangway::control
