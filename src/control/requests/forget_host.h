#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Removes a silent host from the ledger. Its domains are left as they are.
// It does nothing if there is no such host. Throws Error::kConflict, and changes
// nothing, while the host is heard from or anything else needs it.
Task<> forget_host(ClusterView& cluster, std::string host, std::string actor);

}  // namespace gangway::control
