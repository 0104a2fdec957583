#pragma once

#include "control/reconciler.h"

namespace gangway::control {

// Throws Error::kNotFound if there is no such guest.
const proto::GuestRecord& existing(const Records& records, const std::string& name);

// What an administrator is told of a guest. Its record says only that it may run, so this also goes
// by what its host last said of it, and by any proof that the host has lost it.
api::Vm describe_guest(const ClusterView& cluster, const proto::GuestRecord& guest);
// All guests, and the domains that a move has left down.
api::VmList describe_guests(const ClusterView& cluster);

// How many of those are in each state. It looks only at the hosts that say that some do not run.
std::map<std::string, uint32_t> count_states(const ClusterView& cluster);

}  // namespace gangway::control
