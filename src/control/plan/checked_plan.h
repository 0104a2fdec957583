#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// These count from a dry run's start. `gangway` waits 30 s for a plan.
constexpr Duration kWaitForReadings = 10s;
constexpr Duration kWaitForAnswers = 22s;

// A dry run's plan, whose destinations have said that they could run their domains, have the same
// base images, and have room for all their local files together. What is still unknown when the
// time is up becomes an obstacle. Loop only.
Task<Plan> make_checked_plan(ClusterView& cluster, const Survey& survey, PlanRequest request,
                             Time began);

}  // namespace gangway::control
