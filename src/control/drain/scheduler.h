#pragma once

#include "control/drain/dispatcher.h"

namespace gangway::control {

// One step of the scheduler, for all open drains together. It describes them to decide(), and has
// their dispatchers carry out the decision. Loop only.
void schedule_moves(ClusterView& cluster, std::span<Dispatcher* const> drains);

}  // namespace gangway::control
