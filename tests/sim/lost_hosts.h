#pragma once

#include <cstdint>

namespace gangway::sim {

// A host is lost in a domain's move, and an administrator deals with that, under further faults.
void run_lost_host_workload(uint64_t seed);

}  // namespace gangway::sim
