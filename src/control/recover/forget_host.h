#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Removes a silent host from the ledger. Its domains are left as they are.
// It does nothing if there is no such host. Throws Error::kConflict, and changes
// nothing, while the host is heard from or anything else needs it. `has_left` is as in
// api::ForgetHost.
Task<> forget_host(ClusterView& cluster, std::string host, bool has_left, std::string actor);

}  // namespace gangway::control
