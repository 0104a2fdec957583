#pragma once

#include <sys/types.h>

#include <functional>
#include <vector>

#include "base/file.h"

namespace gangway::guest {

// The page tables of a process, through /proc/PID/pagemap. Any thread may call.
class Pagemap {
 public:
  explicit Pagemap(pid_t pid);

  // For each page of a range, whether it is kPresent or kSwapped. Every kernel can tell.
  std::vector<uint8_t> states(uint64_t address, size_t pages) const;

  // The kernel's own word for each page.
  std::vector<uint64_t> entries(uint64_t address, size_t pages) const;
  static constexpr uint64_t kEntrySoftDirty = uint64_t{1} << 55;
  static constexpr uint64_t kEntryExclusive = uint64_t{1} << 56;  // it is mapped only here
  static constexpr uint64_t kEntrySwapped = uint64_t{1} << 62;
  static constexpr uint64_t kEntryPresent = uint64_t{1} << 63;

  // The categories of PAGEMAP_SCAN, which came with Linux 6.7. Debian 12's headers predate it.
  static constexpr uint64_t kWritten = 1 << 1;  // not write-protected
  static constexpr uint64_t kPresent = 1 << 3;
  static constexpr uint64_t kSwapped = 1 << 4;
  static constexpr uint64_t kZeroPage = 1 << 5;  // the one that all processes share
  static constexpr uint64_t kHuge = 1 << 6;

  struct Region {
    uint64_t begin, end, categories;
  };
  // A page matches if it has all of `all` and any of `any`, after `inverted` has been flipped.
  struct Query {
    uint64_t inverted = 0;
    uint64_t all = 0;
    uint64_t any = 0;
    uint64_t returned = 0;
    bool must_be_tracked = false;
    bool protects = false;  // the pages that match
    bool stops_at_first = false;
  };
  // Visits the regions that match, in order. Returns false if the kernel refuses.
  bool scan(uint64_t begin, uint64_t end, const Query& query,
            const std::function<void(const Region&)>& visit) const;

 private:
  File file_;
};

}  // namespace gangway::guest
