// Tells a move's source where the domain runs now, for its `after_move` hook. Loop only.
#pragma once

#include "control/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Answers proto::LocateDomain. The keeper of the domain's last move is believed first. Another host
// counts only if that one says that it does not run the domain, as after `virsh migrate`.
Task<proto::DomainLocation> locate_domain(Coordinator& coordinator, uint64_t move,
                                          std::string caller);

}  // namespace gangway::control
