#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Counts the pages that a drain sent into a rack more than once, by asking each rack that it
// entered. It returns a summary that has only the fields about resends. Loop only.
Task<api::Drain> count_resends(const DrainState& state);

}  // namespace gangway::control
