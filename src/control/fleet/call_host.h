#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Calls a host directly, and waits for its Done.
Task<> call_host(ClusterView& cluster, std::string name, const google::protobuf::Message& request);

}  // namespace gangway::control
