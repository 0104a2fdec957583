#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

class ClusterView;

// Starts a test domain, moves it to another host and back, and removes it. Each move is a drain of
// that one guest (DrainRecord.trial). It goes on to its end even if the client has gone, and one
// runs at a time. A failure of the domain or of a move is in the reply; coordinator.h has the other
// rules for the call.
Task<api::Trial> run_trial(Coordinator& coordinator, api::TrialRequest request, std::string actor);

}  // namespace gangway::control
