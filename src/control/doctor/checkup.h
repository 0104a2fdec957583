#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

// Finds out whether drains would work, and if not, why. It asks every host to examine itself, and
// makes a dry run for each of the request's places. It changes nothing. coordinator.h has the rules
// for the call.
Task<api::Checkup> check_up(Coordinator& coordinator, api::CheckupRequest request);

}  // namespace gangway::control
