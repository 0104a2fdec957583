#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// A survey and a plan, for a drain that has not been started. It ignores the guests `left_out`.
Task<api::Plan> dry_run(ClusterView& cluster, proto::DrainRecord drain, OtherDrains others,
                        double deadline_seconds, Names left_out = {});

// The part of a rack's dry run that needs no destination.
Task<api::RollPlan::Rack> foresee_rack(ClusterView& cluster, std::string name);

}  // namespace gangway::control
