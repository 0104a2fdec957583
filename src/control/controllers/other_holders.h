#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Notes in its move's record each domain that has been defined elsewhere while the host that keeps
// it is lost. That host then does not start it when it returns. The note is stored, since the host
// may return while no coordinator knows the inventory. Loop only.
Task<> note_other_holders(ClusterView& cluster);

}  // namespace gangway::control
