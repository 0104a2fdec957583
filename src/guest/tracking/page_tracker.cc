#include "guest/tracking/page_tracker.h"

#include <algorithm>

#include "guest/tracking/sweep.h"

namespace gangway::guest {
namespace {

constexpr size_t kPagesInScan = 256 * kMiB / kPageSize;  // on one thread: about half a millisecond
constexpr size_t kPagesInEmptyScan = 64 * kGiB / kPageSize;
constexpr Duration kFaultCost = 2us;  // to the guest, for the first write to a page after a scan

}  // namespace

PageTracker::PageTracker(Memory& memory, const page::DigestTable& table, bool all_stale)
    : memory_(memory),
      table_(table),
      stale_(table.size()),
      reported_(table.size()),
      write_counts_(table.size()),
      was_empty_(table.size() / kPagesInScan + 1) {
  if (all_stale) stale_.set();
}

Task<> PageTracker::register_memory(End end) {
  const Semaphore::Permit permit = co_await scanning_.acquire();
  failure_ = co_await blocking().run([&] { return memory_.start_tracking(); }, Priority::kUrgent);
  end_ = end;
  scanned_at_.reset();
  reported_.reset();
}

Task<> PageTracker::start(End end) {
  co_await register_memory(end);
  co_await scan(Priority::kNormal, Protect::kAtOnce);
}

Task<> PageTracker::start_unprotected() {
  co_await register_memory(End::kDestination);
  scanned_at_ = now();
}

Task<> PageTracker::stop() {
  const Semaphore::Permit permit = co_await scanning_.acquire();
  if (!std::exchange(end_, std::nullopt)) co_return;
  failure_.reset();
  co_await blocking().run([&] { memory_.stop_tracking(); });
}

Task<> PageTracker::scan(Priority priority) {
  return scan(priority, end_ == End::kSource ? Protect::kEachRange : Protect::kAtOnce);
}

Task<> PageTracker::scan_in_pause() { return scan(Priority::kUrgent, Protect::kNothing); }

Task<> PageTracker::scan_chunks(std::span<const PageRange> chunks) {
  const Semaphore::Permit permit = co_await scanning_.acquire();
  GANGWAY_CHECK(end_ == End::kDestination);
  if (!uses_kernel()) co_return;
  std::vector<PageRange> slices;
  for (const PageRange& chunk : chunks) {
    if (slices.empty() || slices.back().end != chunk.begin || chunk.begin % kPagesInScan == 0)
      slices.push_back(chunk);
    slices.back().end = chunk.end;
  }
  Duration cost{};
  for (const PageRange& range :
       co_await ask_kernel(std::move(slices), Priority::kNormal, Protect::kAtOnce, cost))
    reported_.set(range.begin, range.end - range.begin, true);
}

Task<> PageTracker::scan(Priority priority, Protect protect) {
  // Otherwise one could miss what the other has taken.
  const Semaphore::Permit permit = co_await scanning_.acquire();
  const Time began = now();
  Duration cost{};
  std::vector<PageRange> dirty;
  if (uses_kernel()) {
    std::vector<PageRange> slices = plan_slices();
    std::ranges::fill(was_empty_, false);
    dirty = co_await ask_kernel(std::move(slices), priority, protect, cost);
  }
  const auto last = std::exchange(scanned_at_, began);
  if (!last) co_return;  // the first scan only protects the pages
  if (uses_kernel() && memory_.changes_accumulate() && end_ == End::kSource) {
    // The pause reads all of them, but most have been sent since they were written.
    page::PageSet written(table_.size());
    for (const PageRange& range : std::exchange(dirty, {}))
      written.set(range.begin, range.end - range.begin, true);
    reported_ |= written;
    for (const PageNumber page :
         co_await compare(memory_, table_, page::members_of(written), priority))
      dirty.push_back({page, page + 1});
    cost = now() - began;
  }
  if (!uses_kernel() && protect == Protect::kEachRange) {
    for (const PageNumber page : co_await sweep(memory_, table_, priority)) {
      dirty.push_back({page, page + 1});
    }
    cost = (now() - began) * static_cast<int64_t>(sweeping().max_threads());
  }

  int64_t count = 0;
  for (const PageRange& range : dirty) {
    reported_.set(range.begin, range.end - range.begin, true);
    if (end_ != End::kSource) continue;
    for (PageNumber page = range.begin; page < range.end; ++page, ++count) {
      stale_.set(page);
      count_write(page);
    }
  }
  dirty_bytes_per_second = count * kPageSize / to_seconds(now() - *last);
  // One at a normal priority may have waited for a core, which says nothing of a scan in a pause.
  if (priority == Priority::kUrgent && uses_kernel()) {
    fastest_scan_ = std::min(now() - began, fastest_scan_.value_or(Duration::max()));
  }
  scan_cost_ = cost + count * kFaultCost;
}

// The kernel passes over empty memory at once, so slices that were empty last time are joined.
std::vector<PageRange> PageTracker::plan_slices() const {
  std::vector<PageRange> slices;
  for (size_t i = 0, begin = 0; begin < table_.size(); ++i, begin += kPagesInScan) {
    const bool joins = i > 0 && was_empty_[i - 1] && was_empty_[i] &&
                       begin % kPagesInEmptyScan != 0 && !memory_.changes_accumulate();
    if (!joins) slices.push_back({static_cast<PageNumber>(begin)});
    slices.back().end = std::min(begin + kPagesInScan, table_.size());
  }
  return slices;
}

// An empty page has changed if its hashes are not those of zeros. To compare with the last scan
// would not do: a page may be written, hashed and discarded between two scans.
Task<std::vector<PageRange>> PageTracker::ask_kernel(std::vector<PageRange> slices,
                                                     Priority priority, Protect protect,
                                                     Duration& cost) {
  std::mutex mutex;
  std::vector<PageRange> dirty;
  bool tracked = true;
  const auto take = [&](size_t slice, size_t) {
    const Time began = now();
    const std::optional<Changes> changes = memory_.take_changes(slices[slice], protect);
    std::vector<PageRange> found = changes ? changes->written : std::vector<PageRange>();
    for (const PageRange& range :
         changes ? std::span(changes->empty) : std::span<const PageRange>()) {
      for (PageNumber page = table_.next_nonzero(range.begin, range.end); page < range.end;
           page = table_.next_nonzero(page + 1, range.end)) {
        found.push_back({page, page + 1});
      }
      for (size_t i = (range.begin + kPagesInScan - 1) / kPagesInScan; i < range.end / kPagesInScan;
           ++i)
        was_empty_[i] = true;
    }
    const std::lock_guard lock(mutex);
    cost += now() - began;
    tracked &= changes.has_value();
    dirty.insert(dirty.end(), found.begin(), found.end());
  };
  const auto error = co_await try_await(compute().for_slices(slices.size(), 1, take, priority));
  // A scan that failed has taken reports that nobody will see.
  if (error || !tracked) failure_ = "the kernel has stopped tracking its writes";
  if (error) throw Error(*error);
  co_return dirty;
}

page::PageSet PageTracker::take_reported() {
  return std::exchange(reported_, page::PageSet(table_.size()));
}

size_t PageTracker::count_hot_and_stale() const {
  size_t count = 0;
  for (size_t page = stale_.find_first(); page != page::PageSet::npos;
       page = stale_.find_next(page)) {
    count += is_hot(page);
  }
  return count;
}

}  // namespace gangway::guest
