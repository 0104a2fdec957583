#include "base/memory_limit.h"

#include <algorithm>
#include <fstream>

#include "base/units.h"

namespace gangway {
namespace {

// For what never waits: one offer of each move, the jobs of the pools, and a pause's pages.
constexpr uint64_t kReserve = 96 * kMiB;
constexpr uint64_t kShares = 8;
constexpr uint64_t kShortestQueue = 2 * kMiB;  // a log writes this much at a time
constexpr Duration kLookEvery = 10ms;

uint64_t process_limit = UINT64_MAX;
uint64_t used = 0;
Time next_look;

}  // namespace

uint64_t private_memory_bytes() {
  uint64_t size = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> size >> resident >> shared;
  return (resident - shared) * kPageSize;
}

void limit_queues_by(uint64_t process_bytes) { process_limit = process_bytes; }

uint64_t queue_limit(uint64_t most) {
  if (process_limit == UINT64_MAX) return most;
  if (const Time instant = now(); instant >= next_look) {
    used = private_memory_bytes();
    next_look = instant + kLookEvery;
  }
  const uint64_t spare = process_limit - std::min(process_limit, used + kReserve);
  return std::min(most, std::max(spare / kShares, kShortestQueue));
}

}  // namespace gangway
