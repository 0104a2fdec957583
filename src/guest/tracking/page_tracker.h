#pragma once

#include "guest/memory.h"
#include "page/digest_table.h"

namespace gangway::guest {

// Knows which pages of a guest have been written. During a move it asks the kernel, and at other
// times hash_in_background() tells it what it has seen. Loop only.
class PageTracker {
 public:
  // Both must outlive it. With `all_stale`, no page has been hashed yet.
  PageTracker(Memory& memory, const page::DigestTable& table, bool all_stale);

  // Has the kernel track writes until stop(). What was written before is not reported. At a
  // destination the writes are our own, and make no page stale.
  enum class End { kSource, kDestination };
  Task<> start(End end);
  Task<> start_unprotected();  // at a destination: a scan reports all that it has to protect
  Task<> stop();
  bool has_started() const { return end_.has_value(); }
  // Why the kernel does not track them, although it has been asked to.
  const Doubt& failure() const { return failure_; }
  bool uses_kernel() const { return has_started() && !failure_; }

  // Notes the pages that have changed since the last scan. If the kernel does not track writes, it
  // reads all memory instead.
  Task<> scan(Priority priority);
  // At a destination: the same for these chunks alone. Writes to the others stay free of faults.
  Task<> scan_chunks(std::span<const PageRange> chunks);
  // As scan(), but quicker, since it protects no page again. It never reads memory.
  Task<> scan_in_pause();
  // No scan runs while the result is held.
  Task<Semaphore::Permit> hold_scans() { return scanning_.acquire(); }

  // A stale page is known to need hashing. Any other may have been written before start().
  const page::PageSet& stale() const { return stale_; }
  void set_stale(PageNumber page, bool stale = true) { stale_.set(page, stale); }
  void set_stale(PageRange range) { stale_.set(range.begin, range.end - range.begin, true); }
  void clear_stale(const page::PageSet& pages) { stale_ -= pages; }

  // The pages that any scan has reported since take_reported() was last called.
  const page::PageSet& reported() const { return reported_; }
  page::PageSet take_reported();

  // A hot page is written again and again.
  bool is_hot(PageNumber page) const { return write_counts_[page] >= kMinWritesWhenHot; }
  size_t count_hot_and_stale() const;
  void count_write(PageNumber page) { write_counts_[page] += write_counts_[page] < UINT8_MAX; }
  // A count loses a quarter, so a page that is no longer written turns cold after a few calls.
  void age_write_count(PageNumber page) {
    if (write_counts_[page] > 0) write_counts_[page] -= (write_counts_[page] + 2) / 4;
  }

  Duration fastest_scan() const { return fastest_scan_.value_or(Duration()); }
  // Of the last scan.
  Time scanned_at() const { return scanned_at_.value_or(Time()); }
  Duration scan_cost() const { return scan_cost_; }  // processor time, the host's and the guest's
  double dirty_bytes_per_second = 0;
  // An estimate of what it has lately rewritten. A page counts by the share of it that changes.
  double hot_pages = 0;

 private:
  static constexpr uint8_t kMinWritesWhenHot = 2;

  Task<> register_memory(End end);
  Task<> scan(Priority priority, Protect protect);
  std::vector<PageRange> plan_slices() const;
  Task<std::vector<PageRange>> ask_kernel(std::vector<PageRange> slices, Priority priority,
                                          Protect protect, Duration& cost);

  Memory& memory_;
  const page::DigestTable& table_;
  Semaphore scanning_;
  std::optional<End> end_;
  Doubt failure_;
  page::PageSet stale_;
  page::PageSet reported_;
  page::LazyArray<uint8_t> write_counts_;  // of the scans that reported each page
  std::vector<uint8_t> was_empty_;         // for each slice, at the last scan
  std::optional<Time> scanned_at_;
  std::optional<Duration> fastest_scan_;
  Duration scan_cost_{};
};

}  // namespace gangway::guest
