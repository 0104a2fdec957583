// A roll stages its next racks while the administrator's command works on the present ones.
#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/roll.pb.h"

namespace gangway::control {

// Starts one staging for each of the next racks, unless it has had one, and notes that in `roll`.
// Returns whether it has started any. A staging that cannot start never stops the roll.
Task<bool> stage_next_racks(Coordinator& coordinator, api::Roll& roll, std::string actor);

// Cancels the stagings that no drain has adopted.
Task<> cancel_stagings(Coordinator& coordinator, api::Roll roll, std::string actor);

// Sets `waiting_for` of the next racks, if no rack is done into which they could be staged.
void explain_lack_of_staging(api::Roll& roll);

}  // namespace gangway::control
