// PAGEMAP_SCAN, from Linux 6.7. Debian 12's headers predate it.
#pragma once

#include <sys/ioctl.h>

#include <cstdint>

namespace gangway::guest::pagemap {

struct Region {
  uint64_t start, end, categories;
};
struct Scan {
  uint64_t size, flags, start, end, walk_end, vec, vec_len, max_pages;
  uint64_t category_inverted, category_mask, category_anyof_mask, return_mask;
};
constexpr uint32_t kScan = _IOWR('f', 16, Scan);
constexpr uint64_t kProtectMatching = 1 << 0;
constexpr uint64_t kFailUnlessRegistered = 1 << 1;
constexpr uint64_t kWritten = 1 << 1;
constexpr uint64_t kPresent = 1 << 3;
constexpr uint64_t kSwapped = 1 << 4;

}  // namespace gangway::guest::pagemap
