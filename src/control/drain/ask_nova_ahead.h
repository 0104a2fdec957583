#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Has Nova prepare the next few moves of a drain, and withdraws what its plan no longer wants. It
// sets each LeavingGuest::manager, and so comes before the dispatcher in each step.
void ask_nova_ahead(DrainState& state);

}  // namespace gangway::control
