#pragma once

#include "guest/process/dirty_log.h"
#include "guest/process/process.h"

namespace gangway::guest {

// Tracks a process's writes by its soft-dirty bits, on a kernel that has no DirtyLog. They cannot
// be read and cleared in one step. So only the constructor clears them, and each take() lists all
// that was written since. They hold only for private anonymous memory. Any thread may call.
class SoftDirtyBits {
 public:
  // A trial shows what the kernel can do, so it takes no notice of KSM. Throws Error.
  SoftDirtyBits(Process process, const Pagemap& pagemap, bool is_trial = false);

  // Whether this kernel has only these bits, and they have passed a trial.
  static bool are_used();
  static Doubt inspect_kernel();  // why it could lose a bit now

  // As in DirtyLog. The first returns false if another program has cleared the bits, or if KSM may
  // have lost one.
  bool take(Block part, PageNumber first, Protect protect, Changes& changes);
  std::set<uint64_t> take_huge_pages();

 private:
  void split_huge_pages(uint64_t begin, uint64_t end);

  const Process process_;
  const Pagemap& pagemap_;
  const uint64_t canary_;                    // a page that only the constructor writes
  std::optional<std::string> ksm_counters_;  // from before the bits were cleared
  std::mutex mutex_;
  std::set<uint64_t> huge_pages_;
};

}  // namespace gangway::guest
