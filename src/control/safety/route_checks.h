// Checks of the guests that a new `vm move` or return would not move. Both throw Error::kConflict.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

void check_missing_guests_have_gone(const ClusterView& cluster, const proto::DrainRecord& drain);
Task<> check_guests_in_place_run(ClusterView& cluster, proto::DrainRecord drain);

}  // namespace gangway::control
