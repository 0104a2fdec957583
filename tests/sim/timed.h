#pragma once

#include <cstdint>

namespace gangway::sim {

// Times one drain in virtual time, to compare schedulers. The seed chooses among a few scenes, in
// which nothing fails but hosts or guests are uneven. The last line of its log has the time.
void run_timed_workload(uint64_t seed);

}  // namespace gangway::sim
