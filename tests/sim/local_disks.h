// A domain with a local disk moves from rack to rack under faults, shut off or running. Its
// administrator boots it wherever libvirt would, and each copy that runs must find the last write.
#pragma once

#include <cstdint>

namespace gangway::sim {

void run_local_disk_workload(uint64_t seed);
void run_running_disk_workload(uint64_t seed);

}  // namespace gangway::sim
