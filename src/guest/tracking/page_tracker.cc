#include "guest/tracking/page_tracker.h"

#include <algorithm>

#include "guest/tracking/sweep.h"

namespace gangway::guest {
namespace {

constexpr size_t kPagesInScan = 256 * kMiB / kPageSize;  // on one thread: about half a millisecond
constexpr Duration kFaultCost = 2us;  // to the guest, for the first write to a page after a scan

}  // namespace

PageTracker::PageTracker(Memory& memory, const page::DigestTable& table, bool all_stale)
    : memory_(memory), table_(table), reported_(table.size()), write_counts_(table.size()) {
  stale_.resize(table.size(), all_stale);
}

Task<> PageTracker::start(End end) {
  Semaphore::Permit permit = co_await scanning_.acquire();
  failure_ = co_await blocking().run([&] { return memory_.start_tracking(); }, Priority::kUrgent);
  end_ = end;
  scanned_at_.reset();
  reported_.reset();
  permit.reset();
  co_await scan(Priority::kNormal, Protect::kAtOnce);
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

Task<> PageTracker::scan(Priority priority, Protect protect) {
  // Otherwise one could miss what the other has taken.
  const Semaphore::Permit permit = co_await scanning_.acquire();
  const Time began = now();
  Duration cost{};
  std::vector<PageRange> dirty;
  if (uses_kernel()) dirty = co_await ask_kernel(priority, protect, cost);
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

// An empty page has changed if its hashes are not those of zeros. To compare with the last scan
// would not do: a page may be written, hashed and discarded between two scans.
Task<std::vector<PageRange>> PageTracker::ask_kernel(Priority priority, Protect protect,
                                                     Duration& cost) {
  std::mutex mutex;
  std::vector<PageRange> dirty;
  bool tracked = true;
  const auto take = [&](PageNumber begin, PageNumber end) {
    const Time began = now();
    const std::optional<Changes> changes = memory_.take_changes({begin, end}, protect);
    std::vector<PageRange> found = changes ? changes->written : std::vector<PageRange>();
    for (const PageRange& range :
         changes ? std::span(changes->empty) : std::span<const PageRange>()) {
      for (PageNumber page = range.begin; page < range.end; ++page) {
        if (table_.tag(page) != page::Tag{}) found.push_back({page, page + 1});
      }
    }
    const std::lock_guard lock(mutex);
    cost += now() - began;
    tracked &= changes.has_value();
    dirty.insert(dirty.end(), found.begin(), found.end());
  };
  const auto error =
      co_await try_await(compute().for_slices(table_.size(), kPagesInScan, take, priority));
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
