#include "vault/arena.h"

#include <sys/mman.h>

#include "base/error.h"

namespace gangway::vault {

constexpr size_t kHugePageBytes = 2 * kMiB;

class Arena::Slab {
 public:
  Slab() {
    if (memory_ == MAP_FAILED) throw Error(Error::kNoRoom, "there is no memory for the page cache");
    madvise(memory_, kSlabBytes, MADV_HUGEPAGE);
    madvise(memory_, kSlabBytes, MADV_DONTFORK);  // or each child would make it copy-on-write
  }
  Slab(const Slab&) = delete;
  Slab& operator=(const Slab&) = delete;
  ~Slab() { munmap(memory_, kSlabBytes); }

  // One thread touches each huge page first. The kernel would clear a page for each that raced.
  Bytes fill(size_t offset, Bytes bytes) {
    auto* const begin = static_cast<uint8_t*>(memory_);
    for (size_t done = 0; done < bytes.size();) {
      const size_t at = offset + done;
      const size_t size = std::min(bytes.size() - done, kHugePageBytes - at % kHugePageBytes);
      std::call_once(touched_[at / kHugePageBytes], [&] { begin[at] = 0; });
      std::memcpy(begin + at, &bytes[done], size);
      done += size;
    }
    return {begin + offset, bytes.size()};
  }

 private:
  void* const memory_ =
      mmap(nullptr, kSlabBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::array<std::once_flag, kSlabBytes / kHugePageBytes> touched_;
};

Arena::Piece Arena::copy(Bytes bytes) {
  GANGWAY_CHECK(bytes.size() <= kSlabBytes);
  std::unique_lock lock(mutex_);
  if (!slab_ || used_ + bytes.size() > kSlabBytes) {
    std::shared_ptr<Slab> owner = take_idle();
    if (!owner) owner = std::make_shared<Slab>();
    slab_ = {owner.get(), [owner, idle = idle_](Slab*) {
               const std::lock_guard guard(idle->mutex);
               idle->slabs.push_back(owner);
             }};
    used_ = 0;
  }
  const std::shared_ptr<Slab> slab = slab_;
  const size_t offset = std::exchange(used_, used_ + bytes.size());
  lock.unlock();
  return {slab, slab->fill(offset, bytes)};
}

size_t Arena::idle_bytes() const {
  const std::lock_guard lock(idle_->mutex);
  return idle_->slabs.size() * kSlabBytes;
}

void Arena::trim_to(size_t bytes) {
  while (idle_bytes() > bytes) take_idle();
}

std::shared_ptr<Arena::Slab> Arena::take_idle() {
  const std::lock_guard lock(idle_->mutex);
  if (idle_->slabs.empty()) return nullptr;
  std::shared_ptr<Slab> slab = std::move(idle_->slabs.back());
  idle_->slabs.pop_back();
  return slab;
}

}  // namespace gangway::vault
