#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Returns those of the hosts that answer now. A host that has just failed is still called live for
// a while, which will not do before an act that cannot be undone. Loop only.
Task<Names> hosts_that_answer(ClusterView& cluster, Names hosts);

}  // namespace gangway::control
