#include "base/memory_limit.h"

#include <fcntl.h>
#include <malloc.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "base/units.h"

// jemalloc's. It is null in a program that uses another allocator.
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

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
  static const File counters(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  std::ignore = ::pread(counters.descriptor(), text.data(), text.size() - 1, 0);
  std::istringstream(text.data()) >> size >> resident >> shared;
  return (resident - shared) * kPageSize;
}

// jemalloc 5.3 makes its first arena before it reads `malloc_conf`, which covers the others.
void keep_freed_memory() {
  size_t never = SIZE_MAX;
  if (mallctl != nullptr)
    mallctl("arena.0.oversize_threshold", nullptr, nullptr, &never, sizeof never);
}

void release_freed_memory() {
  if (mallctl != nullptr) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // 4096 stands for all arenas
  } else {
    malloc_trim(0);
  }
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

bool has_memory_to_spare() {
  return process_limit == UINT64_MAX || private_memory_bytes() < process_limit / 4 * 3;
}

}  // namespace gangway
