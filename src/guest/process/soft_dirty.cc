#include "guest/process/soft_dirty.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <sstream>

#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::guest {
namespace {

// The header of the process's program. The kernel clears the bits in the order of their addresses,
// so this page loses its bit before any page of the guest does.
uint64_t find_canary(const Process& process) {
  for (const auto& region : procfs::parse_maps(procfs::read(process.pid(), "maps").value_or(""))) {
    if (!region.writable && !region.shared && region.file.inode != 0) return region.begin;
  }
  throw Error(Error::kFailed, "its process has no read-only page");
}

// They grow whenever a merged page is parted from the others, and nothing resets them.
std::string read_ksm_counters() {
  std::string counters;
  std::istringstream lines(procfs::read("/proc/vmstat").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("cow_ksm ") || line.starts_with("ksm_swpin_copy ")) counters += line;
  }
  return counters;
}

}  // namespace

SoftDirtyBits::SoftDirtyBits(Process process, const Pagemap& pagemap, bool is_trial)
    : process_(std::move(process)), pagemap_(pagemap), canary_(find_canary(process_)) {
  const Path directory = fmt::format("/proc/{}", process_.pid());
  const File clear = File::open(directory / "clear_refs", O_WRONLY);
  const File memory = File::open(directory / "mem", O_RDWR);
  if (!process_.is_alive()) throw Error(Error::kFailed, "the guest's process has ended");
  if (!is_trial) ksm_counters_ = read_ksm_counters();
  clear.write(as_bytes(std::string_view("4")));
  uint8_t unchanged = 0;
  if (memory.read_at(canary_, bytes_of(unchanged)) == 1)
    memory.write_at(canary_, bytes_of(unchanged));
}

// A page that KSM merges may lose its bit.
Doubt SoftDirtyBits::inspect_kernel() {
  const std::string merged = procfs::first_line("/sys/kernel/mm/ksm/pages_shared");
  if (procfs::first_line("/sys/kernel/mm/ksm/run") != "1" && (merged.empty() || merged == "0"))
    return std::nullopt;
  return "KSM is on, and hides writes from a kernel before Linux 6.7";
}

bool SoftDirtyBits::take(Block part, PageNumber first, Protect protect, Changes& changes) {
  std::vector<PageRange> written;
  PageNumber page = first;
  for (const uint64_t entry : pagemap_.entries(part.address, part.bytes / kPageSize)) {
    const bool is_mapped = (entry & (Pagemap::kEntryPresent | Pagemap::kEntrySwapped)) != 0;
    const bool is_written = is_mapped && (entry & Pagemap::kEntrySoftDirty) != 0;
    const bool is_own = (entry & (Pagemap::kEntryExclusive | Pagemap::kEntrySwapped)) != 0;
    if (is_written || !is_own) {
      std::vector<PageRange>& ranges = is_written ? written : changes.empty;
      if (ranges.empty() || ranges.back().end != page) ranges.push_back({page, page});
      ++ranges.back().end;
    }
    ++page;
  }
  const auto address_of = [&](PageNumber number) {
    return part.address + uint64_t{number - first} * kPageSize;
  };
  for (const PageRange& range : written) {
    changes.written.push_back(range);
    if (protect != Protect::kNothing)
      split_huge_pages(address_of(range.begin), address_of(range.end));
  }
  if (ksm_counters_ && (inspect_kernel() || read_ksm_counters() != ksm_counters_)) return false;
  return canary_ < part.address &&
         (pagemap_.entries(canary_, 1)[0] & Pagemap::kEntrySoftDirty) != 0;
}

// A huge page has one bit for all its pages. Advice about a part of it splits it.
void SoftDirtyBits::split_huge_pages(uint64_t begin, uint64_t end) {
  const std::lock_guard lock(mutex_);
  for (uint64_t at = (begin + kHugePageBytes - 1) & -kHugePageBytes; at + kHugePageBytes <= end;
       at += kHugePageBytes) {
    const iovec part{reinterpret_cast<void*>(at), kPageSize};  // NOLINT(performance-no-int-to-ptr)
    if (huge_pages_.insert(at).second)
      ::syscall(SYS_process_madvise, process_.pidfd(), &part, 1, MADV_COLD, 0);
  }
}

std::set<uint64_t> SoftDirtyBits::take_huge_pages() {
  const std::lock_guard lock(mutex_);
  return std::exchange(huge_pages_, {});
}

}  // namespace gangway::guest
