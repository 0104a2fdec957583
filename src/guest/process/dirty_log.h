#pragma once

#include <mutex>
#include <set>

#include "guest/memory.h"
#include "guest/process/pagemap.h"

namespace gangway::guest {

// A range of a process's addresses, in whole pages.
struct Block {
  uint64_t address = 0;
  uint64_t bytes = 0;

  bool operator==(const Block&) const = default;
};

constexpr uint64_t kHugePageBytes = 2 * kMiB;

// Asks the kernel which pages a process has written, through userfaultfd's asynchronous
// write-protection. The kernel lifts a page's protection at its first write, and never waits for
// us. Tracking ends with this object, or with this daemon. Any thread may call.
class DirtyLog {
 public:
  // `faults` is a new userfaultfd of the process. Throws Error if the kernel cannot track.
  DirtyLog(File faults, const Pagemap& pagemap, std::vector<Block> blocks);
  DirtyLog(const DirtyLog&) = delete;
  DirtyLog& operator=(const DirtyLog&) = delete;
  ~DirtyLog();

  // Adds the changes in a part of a block, whose first page has the number `first`. A page of
  // shared memory counts as empty if it is not mapped. Returns false if the part is no longer
  // tracked.
  bool take(Block part, PageNumber first, bool shared, Protect protect, Changes& changes);
  // The addresses of the huge pages that have been protected. A write splits such a page.
  std::set<uint64_t> take_huge_pages();

 private:
  const File faults_;
  const Pagemap& pagemap_;
  const std::vector<Block> blocks_;
  std::mutex mutex_;
  std::set<uint64_t> huge_pages_;
};

}  // namespace gangway::guest
