#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Removes a silent host from the ledger, with the records of its domains, which are then never
// restarted. It does nothing if there is no such host. Throws Error::kConflict, and changes
// nothing, while the host is heard from or anything else needs it.
Task<> forget_host(ClusterView& cluster, std::string host, std::string actor);

}  // namespace gangway::control
