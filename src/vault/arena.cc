#include "vault/arena.h"

#include <sys/mman.h>

#include "base/error.h"

namespace gangway::vault {

constexpr size_t kMaxSpareSlabs = 2;

Arena::Piece Arena::copy(Bytes bytes) {
  GANGWAY_CHECK(bytes.size() <= kSlabBytes);
  std::unique_lock lock(mutex_);
  if (!slab_ || used_ + bytes.size() > kSlabBytes) {
    slab_ = {spares_->take(), std::bind_front(&Spares::give_back, spares_)};
    used_ = 0;
  }
  uint8_t* const place = static_cast<uint8_t*>(slab_.get()) + used_;
  used_ += bytes.size();
  Piece piece{slab_, {place, bytes.size()}};
  lock.unlock();
  std::ranges::copy(bytes, place);
  return piece;
}

Arena::Spares::~Spares() {
  for (void* slab : slabs) munmap(slab, kSlabBytes);
}

void* Arena::Spares::take() {
  if (const std::lock_guard lock(mutex); !slabs.empty()) {
    void* const slab = slabs.back();
    slabs.pop_back();
    return slab;
  }
  void* const slab =
      mmap(nullptr, kSlabBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (slab == MAP_FAILED) throw Error(Error::kNoRoom, "there is no memory for the page cache");
  madvise(slab, kSlabBytes, MADV_HUGEPAGE);
  madvise(slab, kSlabBytes, MADV_DONTFORK);  // or each child would make it copy-on-write
  return slab;
}

void Arena::Spares::give_back(void* slab) {
  if (const std::lock_guard lock(mutex); slabs.size() < kMaxSpareSlabs)
    return slabs.push_back(slab);
  munmap(slab, kSlabBytes);
}

}  // namespace gangway::vault
