#pragma once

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

// How far an instance has come. One that has not run may have ways into its memory that it has not
// used.
enum class Stage { kBeforeLoading, kAfterLoading, kHasRun };

// Notices other processes that have had a way into a guest's memory at any time since it was made.
class AccessWatch {
 public:
  virtual ~AccessWatch() = default;
  virtual Doubt doubt() const = 0;  // does not block
};

// The memory of one instance, which belongs to another process. Its pages are numbered from 0.
//
// Any thread may call. Every call but pages() may block, and throws Error if the process has gone.
class Memory {
 public:
  virtual ~Memory() = default;

  virtual size_t pages() const = 0;

  // Copies these pages, as they are now, into consecutive pages of `into`.
  virtual void read(std::span<const PageNumber> pages, MutableBytes into) const = 0;
  // Copies consecutive pages of `from` to these pages.
  virtual void write(std::span<const PageNumber> pages, Bytes from) = 0;

  // Returns whether the kernel has allocated none of these pages, so that they are zero.
  virtual bool is_hole(PageRange) const { return false; }
  // Makes the kernel allocate these pages, without changing their content. Returns false if it has
  // no memory.
  virtual bool populate(PageRange) { return true; }

  // Returns those of these pages that the process may have written since the last call, in order.
  // The first call starts the tracking, and may report anything. A direct read is reported when it
  // starts. Returns nothing if the kernel cannot track
  // writes at all.
  virtual std::optional<std::vector<PageRange>> take_dirty(PageRange) { return std::nullopt; }

  // The evidence that take_dirty() misses nothing else, which MemoryVerifier puts together. It must
  // come from the kernel, and never from the guest. Tracking must have started.
  //
  // Whether the process has a second way into its memory, or could make one without a watch
  // noticing.
  virtual Doubt inspect(Stage) { return "its hypervisor offers no evidence"; }
  virtual std::unique_ptr<AccessWatch> watch_access() { return nullptr; }
  // For a process that has not run. Whether it has a descriptor of its memory, or has used a second
  // mapping. Unlike inspect(), it ignores what only pins pages, since tracking sees a new pin.
  virtual bool may_bypass_tracking() { return true; }
};

}  // namespace gangway::guest
