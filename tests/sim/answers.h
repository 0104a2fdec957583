// Holds what an administrator is told of each guest against what that guest does, whatever the
// workload and its faults. README.md has the rules.
#pragma once

namespace gangway::sim {

// From now on, until the run ends.
void audit_the_answers();

}  // namespace gangway::sim
