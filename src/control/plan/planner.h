#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// The part of make_plan() that chooses hosts. It widens the drain's shortlist of racks until every
// guest has a place, or no rack is left.
Task<Plan> place_guests(const ClusterView& cluster, const Survey& survey, PlanRequest request);

// An estimate, if the destination's rack has none of it.
double core_bytes_of(const proto::LibvirtDomain::LocalFile& file, const proto::Gang& gang);

}  // namespace gangway::control
