#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Those of the domains that another host than the caller runs, as ACTIVE. And those that a host
// which does not answer was the last to run, without a state. The caller would autostart them. Loop
// only.
Task<proto::Inventory> active_elsewhere(Coordinator& coordinator, proto::Inventory asked,
                                        std::string caller);

}  // namespace gangway::control
