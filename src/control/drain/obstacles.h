#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Why a guest's host cannot start a move of it now, or empty.
std::string why_held_on_host(const ClusterView& cluster, const std::string& guest,
                             const std::string& host);

// What would keep a drain from ending as safe if it were started now, apart from the guests that
// its plan refuses. It names the first few such things.
Names foresee_obstacles(const ClusterView& cluster, const proto::DrainRecord& drain);

}  // namespace gangway::control
