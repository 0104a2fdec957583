#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Returns why a drain's racks and hosts may not be switched off now, or an empty text if they may.
// Every "safe to switch off" comes from here, so the caller must have confirmed the records with
// the store, and refreshed `cluster.quorum` and the lists of `cluster.libvirt`.
std::string why_not_safe(const ClusterView& cluster, const proto::DrainRecord& drain);

// Every libvirt must say that it is empty as the drain closes. Later, silence is no reason, since
// the hosts may have been switched off.
std::string why_libvirt_is_not_empty(const ClusterView& cluster, const proto::DrainRecord& drain);

// The part of that which is about guests and their images.
std::string why_not_emptied(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::control
