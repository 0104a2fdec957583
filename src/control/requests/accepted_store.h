// What a store that is accepted in place of a later one must not take for granted. Loop only.
#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Marks the domains that the store tells `host` to start, before that host follows the store. The
// host reports each as failed unless it runs it. So each passes the RestartGate again.
Task<> mark_stale_starts(ClusterView& cluster, std::string host);

// Notes which hosts the lost store had, and returns their digest, or 0 if no mark has one. It goes
// by the latest mark of all acceptances, of any loss, which stays in kLatestMark. A host that
// this store lacks may stand in any rack. So kFormerStore stays until the two sets are the same.
// If the marks leave in doubt which set that is, it stays until it is stopped.
// A mark before kReachedByTwo leaves no doubt.
// kAcceptedAt has this store's own mark at the first acceptance for that loss.
Task<uint64_t> await_former_hosts(ClusterView& cluster);
Task<> stop_awaiting_former_hosts(ClusterView& cluster, Event event);
std::string why_former_hosts_are_awaited(const Records& records);  // or nothing

}  // namespace gangway::control
