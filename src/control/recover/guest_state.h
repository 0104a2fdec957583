#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Throws Error::kNotFound if there is no such guest.
const proto::GuestRecord& existing(const Records& records, const std::string& name);

// What an administrator is told of a guest. Its record says only that it may run, so this also goes
// by what its host last said of it, and by any proof that the host has lost it.
api::Vm describe_guest(const ClusterView& cluster, const proto::GuestRecord& guest);
// All guests, and the domains that are down, or whose hosts have given this coordinator no list.
api::VmList describe_guests(const ClusterView& cluster);

// Those of them that only the rosters know.
std::vector<api::Vm> describe_missing(const ClusterView& cluster);

// How many guests are in each state. It looks only at the hosts that say that some do not run.
std::map<std::string, uint32_t> count_states(const ClusterView& cluster);

// Whether the guest's group would have it shut down, rather than let it stay on a drained host.
bool may_be_shut_down(const ClusterView& cluster, const std::string& guest);

}  // namespace gangway::control
