#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// What this coordinator knows of a drain or a staging that is about to end.
struct GangHistory {
  ClusterView& cluster;
  const proto::DrainRecord& record;
  const Names& entered;           // the racks that it may have sent pages into
  Time began;                     // when this coordinator took it up
  bool is_taken_up_late = false;  // moves had begun by then
  Names replica_hosts = {};       // as in DrainState

  const std::string& id() const { return record.gang().id(); }
};

// Counts the pages that a gang sent into a rack more than once, by asking each rack that it
// entered. It returns a summary that has only the fields about resends. Loop only.
Task<api::Drain> count_resends(GangHistory gang);
void add_resends(const api::Drain& resends, api::Drain& summary);  // which has its moves' counts

}  // namespace gangway::control
