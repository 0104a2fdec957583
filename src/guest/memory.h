#pragma once

#include <algorithm>
#include <memory>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace gangway::guest {

struct PageRange {
  PageNumber begin;
  PageNumber end;
};

inline std::vector<PageNumber> numbers_in(PageRange range) {
  std::vector<PageNumber> pages(range.end - range.begin);
  std::iota(pages.begin(), pages.end(), range.begin);
  return pages;
}

// A reason why a guest's memory may be written without tracking seeing it, if there is one.
using Doubt = std::optional<std::string>;

enum class Residence : uint8_t {
  kResident,
  kHole,       // an untouched page of private anonymous memory, and so zero
  kElsewhere,  // in swap, or in a file. Only reading it, which may allocate it, shows its content
};

// What one scan has found. The ranges are in order.
struct Changes {
  // Pages that may have been written since they were last protected. A direct read counts from when
  // it starts, and Memory::write() counts too.
  std::vector<PageRange> written;
  // Pages that have no memory of their own now, whatever they had before: a balloon has discarded
  // them, or they were never used. Every scan lists them all.
  std::vector<PageRange> empty;
};

// Whether a scan protects the written pages again. If not, the next scan reports them too.
enum class Protect {
  kNothing,
  kEachRange,  // KVM drops only its mappings of those pages, and of small gaps
  kAtOnce,     // faster, but KVM drops those of the pages between them too
};

// The memory of one instance, which belongs to another process. Its pages are numbered from 0.
//
// Any thread may call. Every call but pages() may block, and may throw Error, as when the process
// has gone. docs/tracking.md says how the kernel is asked.
class Memory {
 public:
  virtual ~Memory() = default;

  virtual size_t pages() const = 0;

  // Copies these pages, as they are now, into consecutive pages of `into`.
  virtual void read(std::span<const PageNumber> pages, MutableBytes into) const = 0;
  // Copies consecutive pages of `from` to these pages.
  virtual void write(std::span<const PageNumber> pages, Bytes from) = 0;

  virtual std::vector<Residence> residence(std::span<const PageNumber> pages) const {
    return std::vector(pages.size(), Residence::kResident);
  }
  // Finds out afresh which memory is private and anonymous, since a DIMM can be exchanged for one
  // of another kind. Whoever relies on holes calls this first.
  virtual void look_at_mappings() const {}
  // The first page of the range that is not known to be zeros without a read, or the range's end.
  virtual PageNumber end_of_hole(PageRange range) const {
    constexpr PageNumber kMostAtOnce = 8192;
    for (PageNumber count = 64; range.begin < range.end; count = std::min(2 * count, kMostAtOnce)) {
      const PageNumber end = range.begin + std::min(count, range.end - range.begin);
      for (const Residence each : residence(numbers_in({range.begin, end}))) {
        if (each != Residence::kHole) return range.begin;
        ++range.begin;
      }
    }
    return range.end;
  }
  bool is_hole(PageRange range) const { return end_of_hole(range) == range.end; }
  // Makes the kernel allocate these pages, without changing their content. Returns false if it has
  // no memory.
  virtual bool populate(PageRange) { return true; }

  // For a thread that is going to write much of this memory, and no other. While it keeps the
  // result, it runs on the guest's NUMA nodes. Without one, each write has to arrange that anew.
  // It throws Error::kNoRoom, as a write would, if this daemon may not use those nodes.
  virtual std::shared_ptr<void> join_numa_nodes() const { return nullptr; }

  // Tracking costs the guest page faults, so it is only for the length of a move. The first call
  // returns why it is not possible, if it is not. Neither may overlap take_changes().
  virtual Doubt start_tracking() { return "its writes cannot be tracked"; }
  virtual void stop_tracking() {}
  // Before the first call, no page is protected. Returns nothing if tracking has been lost.
  virtual std::optional<Changes> take_changes(PageRange, Protect) { return std::nullopt; }
  // Whether scans protect nothing, so that each reports all that was written since
  // start_tracking(). It does not block.
  virtual bool changes_accumulate() const { return false; }
  // Joins a few of the huge pages that tracking has split. Returns whether to call it again.
  virtual bool restore_huge_pages() { return false; }

  // Whether tracking would be impossible, or could miss a write. MemoryVerifier puts this evidence
  // together. It must come from the kernel, and never from the guest. It costs the guest nothing.
  virtual Doubt inspect() const { return "its hypervisor offers no evidence"; }
  // For a process that has not run: whether a write to its memory could escape tracking. Unlike
  // inspect(), it allows shared memory of which the process has no descriptor or second mapping.
  virtual bool may_bypass_tracking() const { return true; }
};

// Returns why this kernel's tracking cannot be trusted, if it cannot. The first call finds that out
// by trying it on this process's own memory, which takes a few milliseconds.
const Doubt& probe_tracking();

}  // namespace gangway::guest
