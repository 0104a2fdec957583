#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Whether the host may run domains of which this coordinator has never had a list. One that is
// confirmed off does not. An earlier drain proves nothing. Loop only.
bool may_hide_domains(const ClusterView& cluster, const std::string& host);
Names racks_that_may_hide_domains(const ClusterView& cluster);

}  // namespace gangway::control
