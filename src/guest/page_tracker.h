#pragma once

#include "guest/memory.h"
#include "page/digest_table.h"

namespace gangway::guest {

// Tracks which pages of a guest have been written, according to the kernel. Loop only.
class PageTracker {
 public:
  // Both must outlive it. With `all_stale`, no page has been hashed yet.
  PageTracker(Memory& memory, const page::DigestTable& table, bool all_stale);

  // Notes the pages that have been written since the last scan. If the kernel cannot track writes,
  // it reads all memory instead.
  Task<> scan(Priority priority);
  // No scan runs while the result is held.
  Task<Semaphore::Permit> hold_scans() { return scanning_.acquire(); }
  bool uses_kernel() const { return scanned_at_ && uses_kernel_; }

  // A stale page may have been written since it was hashed.
  const page::PageSet& stale() const { return stale_; }
  void set_stale(PageNumber page, bool stale = true) { stale_[page] = stale; }

  // The pages that any scan has reported since take_reported() was last called.
  const page::PageSet& reported() const { return reported_; }
  page::PageSet take_reported();

  // A hot page is written again and again.
  bool is_hot(PageNumber page) const { return write_counts_[page] >= kMinWritesWhenHot; }
  size_t count_hot_and_stale() const;
  void age_write_counts();

  Duration fastest_scan() const { return fastest_scan_.value_or(Duration()); }
  // Of the last scan.
  Time scanned_at() const { return scanned_at_.value_or(Time()); }
  Duration scan_cost() const { return scan_cost_; }  // processor time, the host's and the guest's
  double dirty_bytes_per_second() const { return dirty_bytes_per_second_; }

 private:
  static constexpr uint8_t kMinWritesWhenHot = 2;

  Task<std::vector<PageRange>> take_dirty(Priority priority, Duration& cost);

  Memory& memory_;
  const page::DigestTable& table_;
  Semaphore scanning_;
  bool uses_kernel_ = true;
  page::PageSet stale_;
  page::PageSet reported_;
  std::vector<uint8_t> write_counts_;  // of the scans that reported each page
  std::optional<Time> scanned_at_;
  std::optional<Duration> fastest_scan_;
  Duration scan_cost_{};
  double dirty_bytes_per_second_ = 0;
};

}  // namespace gangway::guest
