#pragma once

#include "drain/cluster.h"

namespace gangway::drain {

// Keeps the store bounded: removes old events, old drains with their moves, and tombstones.
Task<> tidy(Cluster& cluster);

}  // namespace gangway::drain
