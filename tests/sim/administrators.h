#pragma once

#include <cstdint>

namespace gangway::sim {

// Two or three administrators give the commands of commands.h, without regard to each other, while
// hosts fail. safe_audit.h judges what they are told. Then each gives up every place once, and no
// cordon may be left.
void run_administrator_workload(uint64_t seed);

}  // namespace gangway::sim
