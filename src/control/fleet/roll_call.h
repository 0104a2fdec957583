#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// What hosts say now that they run. A host or a guest that has just failed is still called live for
// a while, which will not do before an act that cannot be undone.
struct RollCall {
  bool runs(const proto::GuestRecord& guest) const;

  std::map<std::string, std::set<uint32_t>> running;        // for each host that has answered
  std::map<std::string, proto::LastWork::Running> systems;  // likewise, without the instances
};
Task<RollCall> call_roll(ClusterView& cluster, Names hosts);  // loop only

}  // namespace gangway::control
