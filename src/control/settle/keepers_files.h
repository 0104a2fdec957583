// Compares the files of a host that was no end of a move with those that the domain had.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// By the needs that the move's verdict has kept. `end` is an end of the move that answers, or is
// empty. Throws Error::kConflict if a file differs, or if nobody can tell. Loop only.
Task<> check_keepers_files(ClusterView& cluster, proto::GuestDefinition domain, std::string keeper,
                           std::string end);

// Whether the need is for a file that the move was to bring.
inline bool is_carried(const std::string& need) { return need.starts_with("carried "); }

}  // namespace gangway::control
