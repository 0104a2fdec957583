#pragma once

#include "control/drain/plan.h"

namespace gangway::control {

// The part of make_plan() that chooses hosts. It widens the drain's shortlist of racks until every
// guest has a place, or no rack is left.
Task<Plan> place_guests(const ClusterView& cluster, const Survey& survey, PlanRequest request);

}  // namespace gangway::control
