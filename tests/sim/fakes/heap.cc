#include "sim/fakes/heap.h"

#include <absl/hash/hash.h>
#include <sys/mman.h>

#include <bit>
#include <cstdlib>

#include "base/error.h"

// Abseil seeds its hashes with this variable's address, which is fixed only in the program itself.
const void* const absl::hash_internal::MixingHashState::kSeed = nullptr;

#if __has_feature(address_sanitizer)

void gangway::sim::start_repeatable_heap() {}  // the sanitizer needs its own

#else

namespace {

// Sizes are powers of two, and each has a region of its own.
constexpr uintptr_t kBase = 0x2000'0000'0000;
constexpr int kRegionBits = 30;
constexpr int kSizes = kRegionBits;

bool started = false;
std::array<size_t, kSizes> used;
std::array<void*, kSizes> free_blocks;  // each holds the address of the next

}  // namespace

void gangway::sim::start_repeatable_heap() {
  void* const base = std::bit_cast<void*>(kBase);
  started = base == mmap(base, size_t{kSizes} << kRegionBits, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
  GANGWAY_CHECK(started);
}

void* operator new(size_t size) {
  if (!started) return std::malloc(size);
  const uintptr_t bits = std::bit_width(std::max<size_t>(size, 16) - 1);
  GANGWAY_CHECK(bits < kSizes && used[bits] >> kRegionBits == 0);
  if (void* block = free_blocks[bits]) {
    free_blocks[bits] = *static_cast<void**>(block);
    return block;
  }
  used[bits] += size_t{1} << bits;
  return std::bit_cast<void*>(kBase + (bits << kRegionBits) + used[bits] - (size_t{1} << bits));
}

void operator delete(void* block) noexcept {
  const uintptr_t bits = (std::bit_cast<uintptr_t>(block) - kBase) >> kRegionBits;
  if (bits >= kSizes) return std::free(block);
  *static_cast<void**>(block) = std::exchange(free_blocks[bits], block);
}

void operator delete(void* block, size_t) noexcept { operator delete(block); }

#endif
