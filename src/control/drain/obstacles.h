#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Why a guest's host cannot start a move of it now, or empty.
std::string why_held_on_host(const ClusterView& cluster, const std::string& guest,
                             const std::string& host);

// Why a domain can go to none of these hosts, whatever their room. The reason is empty if one could
// run it, or if the guest is no domain.
struct DomainObstacle {
  std::string reason;
  bool may_pass = false;  // some hosts have not answered yet
};
DomainObstacle why_no_host_can_run(const ClusterView& cluster, const proto::GuestDefinition& guest,
                                   const std::vector<std::string>& hosts);

// What would keep a drain from ending as safe if it were started now, apart from the guests that
// its plan refuses. It names the first few such things.
Names foresee_obstacles(const ClusterView& cluster, const proto::DrainRecord& drain);

}  // namespace gangway::control
