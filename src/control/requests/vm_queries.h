// The answers to `gangway vm list` and `gangway vm show`. Each throws for a name that is not known.
#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/api.pb.h"

namespace gangway::control {

api::AllVms list_matching(const ClusterView& cluster, const api::ListVms& filters);
api::VmDetails details_of(const ClusterView& cluster, const std::string& guest);

}  // namespace gangway::control
