#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// For a dry run that started at `began`. It rules out the destinations that Nova's scheduler
// refuses.
Task<> ask_nova_scheduler(ClusterView& cluster, Plan& plan, HostChecks& checks, Time began);

}  // namespace gangway::control
