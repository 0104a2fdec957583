#include "page/lazy_array.h"

#include <sys/mman.h>

#include "base/error.h"
#include "base/units.h"

namespace gangway::page {

std::shared_ptr<void> lazy_zeros(size_t bytes) {
  constexpr size_t kWorthAMapping = 64 * kKiB;
  if (bytes < kWorthAMapping) return std::shared_ptr<uint8_t[]>(std::make_unique<uint8_t[]>(bytes));
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw Error(Error::kNoRoom, "there is no memory for a guest's tables");
  madvise(memory, bytes, MADV_NOHUGEPAGE);
  return {memory, [bytes](void* mapped) { munmap(mapped, bytes); }};
}

}  // namespace gangway::page
