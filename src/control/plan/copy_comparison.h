#pragma once

#include "control/plan/plan.h"

namespace gangway::control {

// A plan goes by a sample of each base image or medium of which a destination has its own copy, but
// a move compares all of it. So the dry run and a drain have the hosts of their plan read all of
// it.
struct CopyComparison {
  Names ruled_out;                               // the guests whose destination will not do
  std::map<std::string, std::string> undecided;  // by guest: what is not known yet
  // By guest: the readings that it awaits, each with how many percent are done.
  std::map<std::string, std::map<std::string, int>> readings;
};

// It waits for no reading: those go on in the background, and a later call finds their results.
Task<CopyComparison> compare_copies(ClusterView& cluster, HostChecks& checks, const Plan& plan,
                                    Time deadline);

// Whether a guest's move will compare such a file.
enum class Comparing {
  kNone,
  kUnlikely,    // it is on shared storage, which a destination may lack
  kLikely,      // it is on the source's own disk
  kOfNextBoot,  // likewise, and no QEMU has it open
};
Comparing comparing_for(const proto::GuestDefinition& guest);

}  // namespace gangway::control
