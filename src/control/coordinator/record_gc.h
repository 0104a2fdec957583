#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Keeps the store bounded: removes old events, old drains with their moves, and tombstones. So
// the absence of such a record says nothing of what happened, or when.
Task<> gc_records(ClusterView& cluster);

}  // namespace gangway::control
