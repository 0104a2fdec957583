#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// How far an open drain has come. `current` is its record, which may be newer than the last step.
api::Drain progress_of(const DrainState& state, const proto::DrainRecord& current);

// What keeps a drain from ending, in words for an administrator. It is empty if nothing does.
std::string blocked_on(const DrainState& state);

// The same, for a drain that has not ended: it is never empty.
std::string waiting_for(const DrainState& state);

}  // namespace gangway::control
