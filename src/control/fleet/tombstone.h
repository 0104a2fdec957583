#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Afterwards the order's move has been opened, or can never be opened.
Task<> write_tombstone(ClusterView& cluster, proto::MoveOrder order);

}  // namespace gangway::control
