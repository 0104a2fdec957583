#include "guest/process/process_memory.h"

#include <linux/magic.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <thread>

#include "base/error.h"
#include "guest/process/evidence.h"
#include "guest/process/remote_userfaultfd.h"

namespace gangway::guest {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's C library lacks

iovec remote(Block part) {
  return {reinterpret_cast<void*>(part.address), part.bytes};  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

ProcessMemory::ProcessMemory(Process process, std::vector<Block> blocks, bool may_track)
    : process_(std::move(process)),
      blocks_(std::move(blocks)),
      may_track_(may_track),
      pagemap_(process_.pid()),
      mem_(try_open(process_, "mem")),
      merged_pages_(try_open(process_, "ksm_merging_pages")),
      is_anonymous_(blocks_.size()),
      is_shared_file_(blocks_.size()) {
  for (const Block& block : blocks_) {
    if ((block.address | block.bytes) % kPageSize != 0) {
      throw Error(Error::kInvalid, "a guest's memory must be a whole number of 4 KiB pages");
    }
    pages_ += block.bytes / kPageSize;
  }
  if (pages_ == 0 || pages_ > UINT32_MAX) {
    throw Error(Error::kInvalid, "a guest cannot have {} pages of memory", pages_);
  }
  look_at_mappings();
  is_hugetlb_ = has_hugetlb();
  throw_if_gone();
}

void ProcessMemory::look_at_mappings() const {
  if (const auto numa = numa_setting_of(process_.pid()))
    numa_ = std::make_shared<NumaSetting>(*numa);
  for (size_t i = 0; i < blocks_.size(); ++i) {
    const std::vector<procfs::Region> regions = mappings_of(process_, blocks_[i]);
    uint64_t covered = blocks_[i].address;
    for (const procfs::Region& region : regions) {
      const bool is_anonymous = !region.shared && region.file.inode == 0;
      if (is_anonymous && region.begin <= covered) covered = std::max(covered, region.end);
    }
    is_anonymous_[i] = covered >= blocks_[i].address + blocks_[i].bytes;
    is_shared_file_[i] = std::ranges::any_of(regions, [&](const procfs::Region& region) {
      return region.shared && region.offset == 0 &&
             blocks_[i] == Block{region.begin, region.end - region.begin} &&
             is_on(TMPFS_MAGIC, open_mapped(process_, region.begin, region.end));
    });
  }
}

bool ProcessMemory::has_hugetlb() const {
  const auto is_in_hugetlbfs = [&](const procfs::Region& region) {
    return region.file.inode != 0 &&
           is_on(HUGETLBFS_MAGIC, open_mapped(process_, region.begin, region.end));
  };
  return std::ranges::any_of(blocks_, [&](const Block& block) {
    return std::ranges::any_of(mappings_of(process_, block), is_in_hugetlbfs);
  });
}

void ProcessMemory::throw_if_gone() const {
  if (!process_.is_alive()) throw Error(Error::kFailed, "the guest's process has ended");
}

// ---- Reading and writing

std::vector<ProcessMemory::Run> ProcessMemory::runs_of(std::span<const PageNumber> pages) const {
  std::vector<Run> runs;
  for (size_t i = 0; i < pages.size(); ++i) {
    GANGWAY_CHECK(pages[i] < pages_);
    uint64_t offset = uint64_t{pages[i]} * kPageSize;
    size_t block = 0;
    for (; offset >= blocks_[block].bytes; ++block) offset -= blocks_[block].bytes;
    if (i == 0 || pages[i] != pages[i - 1] + 1 || offset == 0) {
      runs.push_back({{blocks_[block].address + offset, 0}, block, i});
    }
    runs.back().part.bytes += kPageSize;
  }
  return runs;
}

// To read a hole of shared memory would allocate it.
void ProcessMemory::read(std::span<const PageNumber> pages, MutableBytes into) const {
  GANGWAY_CHECK(into.size() >= pages.size() * kPageSize);
  size_t done = 0;
  const auto read_until = [&](size_t end) {
    if (end == done) return;
    read_through_mapping(pages.subspan(done, end - done), into.subspan(done * kPageSize));
  };
  const bool has_shared =
      std::ranges::any_of(is_shared_file_, [](const auto& is) { return is.load(); });
  for (const Run& run : has_shared ? runs_of(pages) : std::vector<Run>()) {
    if (!is_shared_file_[run.block]) continue;
    const auto found = residence(pages.subspan(run.index, run.part.bytes / kPageSize));
    for (size_t i = 0; i < found.size(); ++i) {
      if (found[i] != Residence::kHole) continue;
      read_until(run.index + i);
      std::ranges::fill(into.subspan((run.index + i) * kPageSize, kPageSize), 0);
      done = run.index + i + 1;
    }
  }
  if (done > 0) throw_if_gone();  // or the file was another process's
  read_until(pages.size());
}

// process_vm_readv pins the pages, and that undoes KSM's merging. /proc/PID/mem is half as fast.
void ProcessMemory::read_through_mapping(std::span<const PageNumber> pages,
                                         MutableBytes into) const {
  const bool may_allocate =
      !std::ranges::all_of(is_anonymous_, [](const auto& is) { return is.load(); });
  std::optional<OnGuestsNodes> nodes;
  if (const auto numa = may_allocate ? numa_.load() : nullptr) nodes.emplace(*numa);
  if (!has_merged_pages()) return copy(/*writes=*/false, pages, into);
  for (const Run& run : runs_of(pages)) {
    const MutableBytes to = into.subspan(run.index * kPageSize, run.part.bytes);
    if (mem_.read_at(run.part.address, to) != to.size()) {
      throw Error(Error::kFailed, "the guest's process has ended");
    }
  }
}

bool ProcessMemory::has_merged_pages() const {
  constexpr Duration kLookEvery = 2ms;  // a look costs a tenth of a sweep's read
  const Time instant = now();
  if (!merged_pages_ || instant < unmerged_at_.load() + kLookEvery) return false;
  char digit = '0';
  if (::pread(merged_pages_.descriptor(), &digit, 1, 0) == 1 && digit != '0') return true;
  unmerged_at_ = instant;
  return false;
}

void ProcessMemory::write(std::span<const PageNumber> pages, Bytes from) {
  GANGWAY_CHECK(from.size() >= pages.size() * kPageSize);
  const auto nodes = join_numa_nodes();
  copy(/*writes=*/true, pages, from);
}

// The calls take a pid, which names another process once this one has gone. So a write asks first
// whether the process lives, and a read asks afterwards.
void ProcessMemory::copy(bool writes, std::span<const PageNumber> pages, Bytes here) const {
  for (size_t first = 0; first < pages.size(); first += IOV_MAX) {
    const auto some = pages.subspan(first, std::min<size_t>(IOV_MAX, pages.size() - first));
    const iovec local{const_cast<uint8_t*>(&here[first * kPageSize]), some.size() * kPageSize};
    std::vector<iovec> there;
    for (const Run& run : runs_of(some)) there.push_back(remote(run.part));
    if (writes) throw_if_gone();
    const auto call = writes ? ::process_vm_writev : ::process_vm_readv;
    const ssize_t copied = call(process_.pid(), &local, 1, there.data(), there.size(), 0);
    if (copied == static_cast<ssize_t>(local.iov_len)) continue;
    if (copied >= 0) errno = EFAULT;
    throw system_error(
        fmt::format("{} the memory of process {}", writes ? "writing" : "reading", process_.pid()));
  }
  if (!writes) throw_if_gone();
}

// Reading a hole of shared memory would allocate it, which a guest's memory limit may not allow. So
// this asks the file that is mapped now. tmpfs takes a page in swap for data. Returns false if
// the file cannot tell.
bool ProcessMemory::find_holes_in_file(const Run& run, std::span<Residence> found) const {
  const Block& block = blocks_[run.block];
  const File file = open_mapped(process_, block.address, block.address + block.bytes);
  if (!is_on(TMPFS_MAGIC, file)) return false;
  off_t next_data = -1;
  for (size_t i = 0; i < found.size(); ++i) {
    if (found[i] != Residence::kElsewhere) continue;
    const off_t offset = run.part.address - block.address + i * kPageSize;
    if (next_data < offset) next_data = ::lseek(file.descriptor(), offset, SEEK_DATA);
    if (next_data < 0 && errno == ENXIO) next_data = block.bytes;
    if (offset < next_data) found[i] = Residence::kHole;
  }
  return true;
}

// The page tables alone are no evidence. A file may have what is not mapped, and a huge page looks
// unmapped while the kernel migrates it. Nor is the hypervisor's word alone: a destination's calls
// all memory unplugged until it has loaded the devices.
void ProcessMemory::find_unplugged(const Run& run, std::span<const uint8_t> states,
                                   std::span<Residence> found) const {
  if (!unplugged_ || std::ranges::count(states, 0) == 0) return;
  for (const Block& range : unplugged_(run.part)) {
    const size_t first = (range.address - run.part.address) / kPageSize;
    for (size_t i = first; i < first + range.bytes / kPageSize; ++i) {
      if (states[i] == 0) found[i] = Residence::kHole;
    }
  }
}

// A hole in the file of a private mapping says nothing, since that keeps written pages elsewhere.
std::vector<Residence> ProcessMemory::residence(std::span<const PageNumber> pages) const {
  std::vector<Residence> found(pages.size(), Residence::kElsewhere);
  for (const Run& run : runs_of(pages)) {
    const auto states = pagemap_.states(run.part.address, run.part.bytes / kPageSize);
    const auto part = std::span(found).subspan(run.index, states.size());
    for (size_t i = 0; i < states.size(); ++i) {
      if (states[i] == Pagemap::kPresent) part[i] = Residence::kResident;
      if (states[i] == 0 && is_anonymous_[run.block]) part[i] = Residence::kHole;
    }
    if (is_anonymous_[run.block] || std::ranges::count(part, Residence::kElsewhere) == 0) continue;
    if (!is_shared_file_[run.block] || !find_holes_in_file(run, part))
      find_unplugged(run, states, part);
  }
  return found;
}

// Calls visit(part, block, number of its first page) for the range's part in each block, while that
// returns true.
bool ProcessMemory::visit_parts(PageRange range, const auto& visit) const {
  for (PageNumber i = 0, first = 0; i < blocks_.size(); first += blocks_[i++].bytes / kPageSize) {
    const PageNumber begin = std::max(range.begin, first);
    const PageNumber end = std::min<PageNumber>(range.end, first + blocks_[i].bytes / kPageSize);
    if (begin >= end) continue;
    const Block part{blocks_[i].address + uint64_t{begin - first} * kPageSize,
                     uint64_t{end - begin} * kPageSize};
    if (!visit(part, i, begin)) return false;
  }
  return true;
}

// The length for which the part has no memory of its own, if the kernel can tell without a word for
// each page. It then skips whole page tables that do not exist.
std::optional<uint64_t> ProcessMemory::bytes_unmapped(Block part) const {
  constexpr Pagemap::Query kOwnMemory = {.inverted = Pagemap::kZeroPage,
                                         .all = Pagemap::kZeroPage,
                                         .any = Pagemap::kPresent | Pagemap::kSwapped,
                                         .returned = Pagemap::kPresent,
                                         .stops_at_first = true};
  uint64_t bytes = part.bytes;
  const auto note = [&](const Pagemap::Region& region) { bytes = region.begin - part.address; };
  if (!pagemap_.scan(part.address, part.address + part.bytes, kOwnMemory, note))
    return std::nullopt;
  throw_if_gone();
  return bytes;
}

// As find_unplugged(). hugetlbfs is not scanned: see why_untrackable().
std::optional<uint64_t> ProcessMemory::bytes_of_unplugged_hole(Block part) const {
  if (!unplugged_ || pagemap_.states(part.address, 1)[0] != 0 ||
      unplugged_({part.address, kPageSize}).empty())
    return 0;
  if (is_hugetlb_) return std::nullopt;
  const std::vector<Block> ranges = unplugged_(part);
  return !ranges.empty() && ranges[0].address == part.address ? bytes_unmapped(ranges[0]) : 0;
}

// The length of the hole with which the part begins. Nothing if each page must be looked at.
std::optional<uint64_t> ProcessMemory::bytes_of_hole(Block part, size_t block) const {
  if (is_anonymous_[block]) return bytes_unmapped(part);
  const uint64_t bytes = part.bytes;
  const Block& whole = blocks_[block];
  const File file = open_mapped(process_, whole.address, whole.address + whole.bytes);
  if (!is_shared_file_[block] || !is_on(TMPFS_MAGIC, file)) return bytes_of_unplugged_hole(part);
  const auto offset = static_cast<off_t>(part.address - whole.address);
  const off_t data = ::lseek(file.descriptor(), offset, SEEK_DATA);
  if (data < 0) return errno == ENXIO ? bytes : 0;
  return std::min<uint64_t>(bytes, data - offset);
}

PageNumber ProcessMemory::end_of_hole(PageRange range) const {
  PageNumber found = range.end;
  visit_parts(range, [&](Block part, size_t block, PageNumber first) {
    const PageNumber end = first + part.bytes / kPageSize;
    const std::optional<uint64_t> bytes = bytes_of_hole(part, block);
    found = bytes ? first + *bytes / kPageSize : Memory::end_of_hole({first, end});
    return found == end;
  });
  return found;
}

// process_vm_writev allocates the pages before it copies, and here has nothing to copy from. Unlike
// a real write, that cannot undo what another thread is placing. Shared memory is left out, since
// nothing tells which of these pages the guest has ever touched.
bool ProcessMemory::populate(PageRange range) {
  constexpr uint64_t kReserve = 64 * kMiB;
  if (procfs::available_memory() < kReserve) return false;
  throw_if_gone();
  const auto nodes = join_numa_nodes();
  for (const Run& run : runs_of(numbers_in(range))) {
    if (is_shared_file_[run.block]) continue;
    const iovec nothing{nullptr, run.part.bytes}, there = remote(run.part);
    ::process_vm_writev(process_.pid(), &nothing, 1, &there, 1, 0);
  }
  return true;
}

std::shared_ptr<void> ProcessMemory::join_numa_nodes() const {
  const std::shared_ptr<const NumaSetting> numa = numa_;
  if (!numa) return nullptr;
  auto nodes = std::make_shared<OnGuestsNodes>(*numa);
  nodes->throw_if_refused();
  return nodes;
}

// ---- Tracking

// Scans of hugetlbfs deadlock some kernels, and would report 2 MiB for each write.
Doubt ProcessMemory::why_untrackable() const {
  if (!may_track_) return "guests.track_writes is false on its host";
  if (is_hugetlb_) return "its memory is in hugetlbfs";
  if (!SoftDirtyBits::are_used()) return probe_tracking();
  if (!std::ranges::all_of(is_anonymous_, [](const auto& is) { return is.load(); }))
    return "its memory is shared or backed by a file, and so may have a second mapping";
  return SoftDirtyBits::inspect_kernel();
}

Doubt ProcessMemory::start_tracking() {
  stop_tracking();
  look_at_mappings();
  is_hugetlb_ = has_hugetlb();
  if (Doubt doubt = why_untrackable()) return doubt;
  try {
    if (SoftDirtyBits::are_used()) {
      const std::lock_guard lock(restoring_);
      soft_dirty_ = std::make_unique<SoftDirtyBits>(process_, pagemap_);
      return std::nullopt;
    }
    auto log = std::make_unique<DirtyLog>(make_userfaultfd_in(process_), pagemap_, blocks_);
    const std::lock_guard lock(restoring_);
    dirty_log_ = std::move(log);
    return std::nullopt;
  } catch (const Error& error) {
    throw_if_gone();
    return fmt::format("its writes cannot be tracked: {}", error.what());
  }
}

void ProcessMemory::stop_tracking() {
  const std::lock_guard lock(restoring_);
  if (dirty_log_) huge_pages_.merge(dirty_log_->take_huge_pages());
  if (soft_dirty_) huge_pages_.merge(soft_dirty_->take_huge_pages());
  dirty_log_.reset();
  soft_dirty_.reset();
}

std::optional<Changes> ProcessMemory::take_changes(PageRange within, Protect protect) {
  Changes changes;
  const auto take = [&](Block part, size_t block, PageNumber first) {
    return soft_dirty_ ? soft_dirty_->take(part, first, protect, changes)
                       : dirty_log_->take(part, first, !is_anonymous_[block], protect, changes);
  };
  const bool tracked = (dirty_log_ || soft_dirty_) && visit_parts(within, take);
  throw_if_gone();
  return tracked ? std::optional(std::move(changes)) : std::nullopt;
}

// Joining copies a huge page, and each call disturbs every core, so one call takes many. It leaves
// out pages that have been discarded or swapped out since, for which it would take memory back.
bool ProcessMemory::restore_huge_pages() {
  constexpr uint64_t kBytesAtOnce = 64 * kMiB;
  constexpr int kTries = 5;  // the second was always enough
  constexpr Pagemap::Query kResident = {.inverted = Pagemap::kZeroPage,
                                        .all = Pagemap::kPresent | Pagemap::kZeroPage,
                                        .returned = Pagemap::kPresent};
  const std::lock_guard lock(restoring_);
  if (dirty_log_ || soft_dirty_ || huge_pages_.empty()) return false;
  const uint64_t begin = *huge_pages_.begin();
  uint64_t end = begin;
  while (end - begin < kBytesAtOnce && huge_pages_.erase(end) == 1) end += kHugePageBytes;
  const auto join = [&](const Pagemap::Region& region) {
    if (region.end - region.begin < kHugePageBytes) return;
    const iovec range = remote({region.begin, region.end - region.begin});
    // The kernel says EAGAIN while anything else holds one of the pages for a moment.
    for (int tries = 0; tries < kTries; ++tries, std::this_thread::sleep_for(5ms)) {
      const long joined = ::syscall(SYS_process_madvise, process_.pidfd(), &range, 1, kCollapse, 0);
      if (joined >= 0 || errno != EAGAIN) return;
    }
  };
  if (!SoftDirtyBits::are_used()) pagemap_.scan(begin, end, kResident, join);
  for (uint64_t at = begin; SoftDirtyBits::are_used() && at < end; at += kHugePageBytes) {
    const auto is_own = [](uint64_t entry) { return (entry & Pagemap::kEntryExclusive) != 0; };
    if (std::ranges::all_of(pagemap_.entries(at, kHugePageBytes / kPageSize), is_own))
      join({at, at + kHugePageBytes});
  }
  return !huge_pages_.empty();
}

Doubt ProcessMemory::inspect() const {
  if (Doubt doubt = why_untrackable()) return doubt;
  const Doubt doubt = inspect_process(process_.pid(), blocks_);
  return process_.is_alive() ? doubt : "its process has ended";
}

bool ProcessMemory::may_bypass_tracking() const {
  if (SoftDirtyBits::are_used() && why_untrackable()) return true;
  return has_second_way_in(process_.pid(), blocks_) || inspect_process(process_.pid(), {});
}

}  // namespace gangway::guest
