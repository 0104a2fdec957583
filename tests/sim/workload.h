#pragma once

#include <cstdint>

namespace gangway::sim {

// One seed's run, in the current directory: makes a cluster and its guests, drains racks while
// faults strike, and demands that all comes right once they stop. Ends the process if not.
void run_workload(uint64_t seed);

// The same for drains that stall, or are very slow: see stalls.h.
void run_stall_workload(uint64_t seed);

}  // namespace gangway::sim
