#pragma once

#include "control/drain/plan.h"

namespace gangway::control {

// A plan goes by a sample of each base image or medium of which a destination has its own copy, but
// a move compares all of it. So the dry run has those hosts read all of it too that its plan uses.
struct CopyComparison {
  bool has_ruled_out = false;                    // some destination, so the plan is out of date
  std::map<std::string, std::string> undecided;  // by guest: what is not known yet
};

// It waits for no reading: those go on in the background, and a later call finds their results.
Task<CopyComparison> compare_copies(ClusterView& cluster, HostChecks& checks, const Plan& plan,
                                    Time deadline);

}  // namespace gangway::control
