// Tells a move's source what has become of the domain. Loop only.
#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Answers proto::LocateDomain, for an `after_move` hook. The keeper of the domain's last move is
// believed first. Another host counts only if that one says that it does not run the domain, as
// after `virsh migrate`.
Task<proto::DomainLocation> locate_domain(Coordinator& coordinator, uint64_t move,
                                          std::string caller);

// Answers proto::CheckOldCopy. A silent host may be lost for good, so its silence is no answer.
Task<proto::Done> check_old_copy(Coordinator& coordinator, std::string uuid, std::string new_host);

}  // namespace gangway::control
