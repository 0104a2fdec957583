#pragma once

#include "control/reconciler.h"

namespace gangway::control {

// What an administrator is told of a guest. Its record says only that it may run, so this also goes
// by what its host last said of it, and by any proof that the host has lost it.
struct GuestState {
  std::string state;  // these two as in api::Vm
  std::string note;
};
GuestState state_of(const Reconciler& reconciler, const proto::GuestRecord& guest);

// How many guests are in each state. It looks only at the hosts that say that some do not run.
std::map<std::string, uint32_t> count_states(const Reconciler& reconciler);

}  // namespace gangway::control
