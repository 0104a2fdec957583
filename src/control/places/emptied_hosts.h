// What the store remembers of hosts that drains have emptied. It is for reports: no
// host is safe for an old drain's sake. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// By host: the revision at which the last drain that left it empty has ended.
std::map<std::string, etcd::Revision> last_emptied(const Records& records);

// The hosts that a drain has left empty under their present cordons, that have not restarted since,
// and on which no coordinator has seen a guest.
Names hosts_last_seen_empty(const Records& records);
// Stores that a guest has been seen on such a host, for the next coordinator.
Task<> note_used_hosts(ClusterView& cluster);

}  // namespace gangway::control
