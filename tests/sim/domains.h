#pragma once

#include <cstdint>

namespace gangway::sim {

// Drains libvirt's domains while hosts fail, and while an administrator uses virsh on them.
void run_domain_workload(uint64_t seed);

}  // namespace gangway::sim
