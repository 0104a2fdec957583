#include "vault/arena.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <map>

#include "base/error.h"

namespace gangway::vault {

constexpr size_t kHugePageBytes = 2 * kMiB;

namespace {

constexpr uint64_t kFileBytes = uint64_t{1} << 60;  // holes, but for the slabs

void punch(const File& file, uint64_t begin, uint64_t end) {
  if (begin < end)
    fallocate(file.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, begin, end - begin);
}

Error no_memory() { return {Error::kNoRoom, "there is no memory for the page cache"}; }

}  // namespace

class Arena::Slab {
 public:
  Slab(std::shared_ptr<const File> file, uint64_t offset)
      : file_(std::move(file)), offset_(offset) {
    if (memory_ == MAP_FAILED) throw no_memory();
    madvise(memory_, kSlabBytes, MADV_HUGEPAGE);
    madvise(memory_, kSlabBytes, MADV_DONTFORK);  // or each child would make it copy-on-write
  }
  Slab(const Slab&) = delete;
  Slab& operator=(const Slab&) = delete;
  ~Slab() {
    munmap(memory_, kSlabBytes);
    if (file_) punch(*file_, offset_, offset_ + kSlabBytes);
  }

  uint64_t offset() const { return offset_; }
  bool lacks_memory() const { return lacks_memory_; }
  Bytes at(size_t offset, size_t size) const { return {begin() + offset, size}; }

  void fill(size_t offset, Bytes bytes) {
    for (size_t done = 0; done < bytes.size();) {
      const size_t at = offset + done;
      const size_t size = std::min(bytes.size() - done, kHugePageBytes - at % kHugePageBytes);
      await_memory(at / kHugePageBytes);
      if (lacks_memory_) throw no_memory();
      std::memcpy(begin() + at, &bytes[done], size);
      done += size;
    }
  }

 private:
  static constexpr size_t kHugePages = kSlabBytes / kHugePageBytes;

  uint8_t* begin() const { return static_cast<uint8_t*>(memory_); }
  // A first touch can take milliseconds. Threads that need the same page touch the next meanwhile.
  void await_memory(size_t page) {
    for (size_t next = 0; !is_touched_[page] && (next = next_to_touch_++) < kHugePages;)
      touch(next);
    touch(page);
  }
  // Only one thread does, since the kernel would clear a page for each that raced. A write to a
  // file's page that cannot be had would end the process.
  void touch(size_t page) {
    std::call_once(touching_[page], [&] {
      if (madvise(begin() + page * kHugePageBytes, kHugePageBytes, MADV_POPULATE_WRITE) != 0)
        lacks_memory_ = true;
      is_touched_[page] = true;
    });
  }

  const std::shared_ptr<const File> file_;
  const uint64_t offset_;
  void* const memory_ = mmap(nullptr, kSlabBytes, PROT_READ | PROT_WRITE,
                             file_ ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS,
                             file_ ? file_->descriptor() : -1, file_ ? offset_ : 0);
  std::array<std::once_flag, kHugePages> touching_;
  std::array<std::atomic<bool>, kHugePages> is_touched_{};
  std::atomic<size_t> next_to_touch_ = 0;
  std::atomic<bool> lacks_memory_ = false;
};

bool Arena::may_have(Place place) {
  return place.offset < kFileBytes / 2 && place.size <= kSlabBytes - place.offset % kSlabBytes;
}

std::vector<Arena::Piece> Arena::use(std::shared_ptr<const File> file,
                                     std::span<const Place> places) {
  if (ftruncate(file->descriptor(), kFileBytes) != 0) throw system_error("making a page cache");
  std::map<uint64_t, std::shared_ptr<Slab>> slabs;
  std::vector<Piece> pieces;
  for (const auto [offset, size] : places) {
    GANGWAY_CHECK(may_have({offset, size}));
    const uint64_t begin = offset - offset % kSlabBytes;
    std::shared_ptr<Slab>& slab = slabs[begin];
    if (!slab) slab = lend(std::make_shared<Slab>(file, begin));
    pieces.push_back({slab, slab->at(offset - begin, size), offset});
  }
  for (const auto& [begin, slab] : slabs)
    punch(*file, std::exchange(next_offset_, begin + kSlabBytes), begin);
  punch(*file, next_offset_, kFileBytes);
  file_ = std::move(file);
  return pieces;
}

Arena::Piece Arena::copy(Bytes bytes) {
  GANGWAY_CHECK(bytes.size() <= kSlabBytes);
  std::unique_lock lock(mutex_);
  if (!slab_ || slab_->lacks_memory() || used_ + bytes.size() > kSlabBytes) {
    std::shared_ptr<Slab> owner = take_idle();
    if (!owner)
      owner = std::make_shared<Slab>(file_, std::exchange(next_offset_, next_offset_ + kSlabBytes));
    slab_ = lend(std::move(owner));
    used_ = 0;
  }
  const std::shared_ptr<Slab> slab = slab_;
  const size_t offset = std::exchange(used_, used_ + bytes.size());
  lock.unlock();
  slab->fill(offset, bytes);
  return {slab, slab->at(offset, bytes.size()), slab->offset() + offset};
}

std::shared_ptr<Arena::Slab> Arena::lend(std::shared_ptr<Slab> owner) const {
  Slab* const slab = owner.get();
  return {slab, [owner = std::move(owner), idle = idle_](Slab*) {
            if (owner->lacks_memory()) return;
            const std::lock_guard guard(idle->mutex);
            idle->slabs.push_back(owner);
          }};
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
