#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// How far an open drain has come. `current` is its record, which may be newer than the last step.
api::Drain progress_of(const DrainState& state, const proto::DrainRecord& current);

// What keeps a drain from ending, in words for an administrator. It is empty if nothing does.
std::string blocked_on(const DrainState& state);

// The pages for which the source of a cancelled move still waits, as its leader says. It is empty
// if there are none, or if the drain has given up.
std::string awaited_pages(const DrainState& state);

// Either of the two, for a drain that has not ended: it is never empty.
std::string waiting_for(const DrainState& state);

}  // namespace gangway::control
