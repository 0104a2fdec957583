// Where the rest of the coordinator meets Nova. Without a [nova] in the configuration, each of
// these costs a test of a pointer. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/doctor.pb.h"

namespace gangway::control {

void step_nova(ClusterView& cluster, const Changes& changes);

// What Nova has yet to do before that drain's hosts may be switched off. It completes "it waits
// for", or is empty.
std::string awaited_of_nova(const ClusterView& cluster, const proto::DrainRecord& drain);

// By host: an instance that Nova itself is building, moving or starting, and that has an allocation
// there. libvirt may not have it yet. Each text completes "it waits for", or is empty.
using NovaTasks = std::map<std::string, std::string>;
Task<NovaTasks> find_nova_tasks(ClusterView& cluster, Names hosts);

Task<std::vector<proto::Finding>> examine_nova(ClusterView& cluster);

}  // namespace gangway::control
