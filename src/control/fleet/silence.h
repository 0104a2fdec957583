// What the coordinator knows of moves that wait out a silence. See docs/recovery.md. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Why the guest's open move should wait no longer, or empty.
std::string why_not_outwaited(const ClusterView& cluster, const proto::GuestRecord& moving);

// Fills proto::Gang::silent_sources. A destination cannot tell a frozen daemon from a crowded link.
void announce_silent_sources(const ClusterView& cluster, std::map<std::string, RackSpec>& specs);

}  // namespace gangway::control
