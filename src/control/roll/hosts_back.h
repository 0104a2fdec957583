// Whether a rack's hosts are back from their maintenance. Loop only.
#pragma once

#include "control/cluster_view.h"
#include "proto/roll.pb.h"

namespace gangway::control {

// Notes the hosts that are to come back: all but those that are confirmed off already.
void note_boots(const ClusterView& cluster, api::Roll::Rack& rack);

// Asks each of those hosts and its libvirt now, since one that has just lost power counts as live
// for some seconds. Returns an empty text if all are back.
Task<std::string> why_hosts_are_not_back(ClusterView& cluster, api::Roll::Rack rack,
                                         bool needs_new_boot);

}  // namespace gangway::control
