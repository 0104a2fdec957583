// What a store that is accepted in place of a later one must not take for granted. Loop only.
#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Marks the domains that the store tells `host` to start, before that host follows the store. The
// host reports each as failed unless it runs it. So each passes the RestartGate again.
Task<> mark_stale_starts(ClusterView& cluster, std::string host);

// Notes which hosts the later store had, by the latest mark of those that dispute this one. A host
// that this store lacks may stand in any rack. So no place is safe while the two sets differ.
Task<> await_former_hosts(ClusterView& cluster, proto::StoreMark latest);
Task<> stop_awaiting_former_hosts(ClusterView& cluster, Event event);

}  // namespace gangway::control
