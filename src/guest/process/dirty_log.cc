#include "guest/process/dirty_log.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "base/error.h"

namespace gangway::guest {
namespace {

// Debian 12's headers predate them.
constexpr uint64_t kFeatureWpUnpopulated = 1 << 13;
constexpr uint64_t kFeatureWpAsync = 1 << 15;

// Ranges this close are protected by one call. Each call interrupts the guest's processors, which
// costs more than a few faults do (journal/tracking-from-outside.md).
constexpr uint64_t kMaxGapBytes = 32 * kPageSize;

// Kernels disagree on whether a discarded page counts as written, so this asks for every page that
// has no memory of its own. Such pages are never protected, and whatever fills one is reported.
constexpr Pagemap::Query kWrittenOrEmpty = {
    .inverted = Pagemap::kPresent,
    .any = Pagemap::kWritten | Pagemap::kPresent | Pagemap::kZeroPage,
    .returned = Pagemap::kWritten | Pagemap::kPresent | Pagemap::kSwapped | Pagemap::kZeroPage,
    .must_be_tracked = true};
constexpr Pagemap::Query kProtectWritten = {.inverted = Pagemap::kZeroPage,
                                            .all = Pagemap::kWritten | Pagemap::kZeroPage,
                                            .any = Pagemap::kPresent | Pagemap::kSwapped,
                                            .returned = Pagemap::kWritten | Pagemap::kHuge,
                                            .must_be_tracked = true,
                                            .protects = true};

}  // namespace

DirtyLog::DirtyLog(File faults, const Pagemap& pagemap, std::vector<Block> blocks)
    : faults_(std::move(faults)), pagemap_(pagemap), blocks_(std::move(blocks)) {
  uffdio_api api{UFFD_API,
                 kFeatureWpAsync | kFeatureWpUnpopulated | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  if (::ioctl(faults_.descriptor(), UFFDIO_API, &api) != 0) {
    throw system_error("asking for asynchronous write-protection");
  }
  for (const Block& block : blocks_) {
    uffdio_register range{{block.address, block.bytes}, UFFDIO_REGISTER_MODE_WP};
    // After a daemon has been killed, some kernels leave pages marked as protected that are not.
    uffdio_writeprotect unprotect{range.range, 0};
    if (::ioctl(faults_.descriptor(), UFFDIO_REGISTER, &range) != 0 ||
        ::ioctl(faults_.descriptor(), UFFDIO_WRITEPROTECT, &unprotect) != 0) {
      throw system_error("registering its memory for write-protection");
    }
  }
}

DirtyLog::~DirtyLog() {
  for (const Block& block : blocks_) {
    uffdio_range range{block.address, block.bytes};
    ::ioctl(faults_.descriptor(), UFFDIO_UNREGISTER, &range);
  }
}

// A scan that protects makes KVM drop its mappings of the whole range, written or not. So a plain
// scan comes first, and finds the ranges.
bool DirtyLog::take(Block part, PageNumber first, bool shared, Protect protect, Changes& changes) {
  const auto pages_of = [&](const Pagemap::Region& region) {
    return PageRange{static_cast<PageNumber>(first + (region.begin - part.address) / kPageSize),
                     static_cast<PageNumber>(first + (region.end - part.address) / kPageSize)};
  };
  const uint64_t with_memory = Pagemap::kPresent | (shared ? 0 : Pagemap::kSwapped);
  const uint64_t max_gap = protect == Protect::kAtOnce ? part.bytes : kMaxGapBytes;
  std::vector<Pagemap::Region> to_protect;
  const auto sort = [&](const Pagemap::Region& region) {
    if ((region.categories & with_memory) == 0 || (region.categories & Pagemap::kZeroPage) != 0) {
      changes.empty.push_back(pages_of(region));
    } else if ((region.categories & Pagemap::kWritten) == 0) {
      return;
    } else if (protect == Protect::kNothing) {
      changes.written.push_back(pages_of(region));
    } else if (!to_protect.empty() && region.begin - to_protect.back().end <= max_gap) {
      to_protect.back().end = region.end;
    } else {
      to_protect.push_back(region);
    }
  };
  if (!pagemap_.scan(part.address, part.address + part.bytes, kWrittenOrEmpty, sort)) return false;

  const std::function<void(const Pagemap::Region&)> note = [&](const Pagemap::Region& region) {
    changes.written.push_back(pages_of(region));
    if ((region.categories & Pagemap::kHuge) == 0) return;
    const std::lock_guard lock(mutex_);
    for (uint64_t at = region.begin & -kHugePageBytes; at < region.end; at += kHugePageBytes) {
      huge_pages_.insert(at);
    }
  };
  return std::ranges::all_of(to_protect, [&](const Pagemap::Region& region) {
    return pagemap_.scan(region.begin, region.end, kProtectWritten, note);
  });
}

std::set<uint64_t> DirtyLog::take_huge_pages() {
  const std::lock_guard lock(mutex_);
  return std::exchange(huge_pages_, {});
}

}  // namespace gangway::guest
