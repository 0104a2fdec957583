#include "guest/page_tracker.h"

#include <algorithm>

#include "guest/sweep.h"

namespace gangway::guest {
namespace {

constexpr size_t kPagesInScan = 256 * kMiB / kPageSize;  // on one thread: about half a millisecond
constexpr Duration kFaultCost = 2us;  // to the guest, for the first write to a page after a scan

}  // namespace

PageTracker::PageTracker(Memory& memory, const page::DigestTable& table, bool all_stale)
    : memory_(memory), table_(table), reported_(table.size()), write_counts_(table.size()) {
  stale_.resize(table.size(), all_stale);
}

Task<> PageTracker::scan(Priority priority) {
  const Semaphore::Permit permit =
      co_await scanning_.acquire();  // or one could miss what the other has taken
  const Time began = now();
  Duration cost{};
  const std::vector<PageRange> dirty = co_await take_dirty(priority, cost);
  const auto last = std::exchange(scanned_at_, began);
  if (!last) co_return;  // the first scan only starts the tracking

  int64_t count = 0;
  for (const PageRange& range : dirty) {
    for (PageNumber page = range.begin; page < range.end; ++page, ++count) {
      stale_.set(page);
      reported_.set(page);
      write_counts_[page] += write_counts_[page] < UINT8_MAX;
    }
  }
  dirty_bytes_per_second_ = count * kPageSize / to_seconds(now() - *last);
  // One at a normal priority may have waited for a core, which says nothing of a scan in a pause.
  if (priority == Priority::kUrgent && uses_kernel_) {
    fastest_scan_ = std::min(now() - began, fastest_scan_.value_or(Duration::max()));
  }
  scan_cost_ = cost + count * kFaultCost;
}

Task<std::vector<PageRange>> PageTracker::take_dirty(Priority priority, Duration& cost) {
  // The first call may wait for the process to come up, so it runs alone, on a thread that may
  // block.
  if (!scanned_at_) co_await blocking().run([&] { memory_.take_dirty({0, 0}); }, priority);

  std::mutex mutex;
  std::vector<PageRange> dirty;
  bool tracked = true;
  const auto take = [&](size_t begin, size_t end) {
    const Time began = now();
    const auto part =
        memory_.take_dirty({static_cast<PageNumber>(begin), static_cast<PageNumber>(end)});
    const std::lock_guard lock(mutex);
    cost += now() - began;
    tracked &= part.has_value();
    if (part) dirty.insert(dirty.end(), part->begin(), part->end());
  };
  const auto error =
      co_await try_await(compute().for_slices(table_.size(), kPagesInScan, take, priority));
  // A scan that failed has taken reports that nobody will see.
  uses_kernel_ &= tracked && !error;
  if (error) throw Error(*error);
  if (tracked || !scanned_at_) co_return dirty;

  const Time began = now();
  dirty.clear();
  for (const PageNumber page : co_await sweep(memory_, table_, priority)) {
    dirty.push_back({page, page + 1});
  }
  cost = (now() - began) * static_cast<int64_t>(sweeping().max_threads());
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

// A count loses a quarter, so a page that is no longer written turns cold after a few calls.
void PageTracker::age_write_counts() {
  for (uint8_t& count : write_counts_) count -= (count + 2) / 4;
}

}  // namespace gangway::guest
