#pragma once

#include "control/drain/plan.h"

namespace gangway::control {

// A survey and a plan, for a drain that has not been started.
Task<api::Plan> dry_run(ClusterView& cluster, proto::DrainRecord drain, OtherDrains others,
                        double deadline_seconds);

}  // namespace gangway::control
