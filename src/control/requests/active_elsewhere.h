#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/autostarts.pb.h"

namespace gangway::control {

// What stands against the caller's autostart of each of those domains. See
// journal/autostart-check.md. Loop only.
Task<proto::Objections> active_elsewhere(Coordinator& coordinator, proto::AskAutostarts asked,
                                         std::string caller);

}  // namespace gangway::control
