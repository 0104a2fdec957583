#pragma once

#include "guest/guest.h"
#include "page/table.h"

namespace gangway::guest {

// A guest's process on this host, with what is known of its pages. Loop only.
class Copy : public std::enable_shared_from_this<Copy> {
 public:
  // A copy that was started empty is known to be all zeros. Of any other, nothing is known yet.
  Copy(proto::GuestDefinition definition, uint64_t instance, std::unique_ptr<Guest> process,
       bool empty);
  ~Copy();

  const proto::GuestDefinition& definition() const { return definition_; }
  const std::string& name() const { return definition_.name(); }
  std::string_view isolated_tenant() const { return isolated_tenant_; }  // empty if it may share
  uint64_t instance() const { return instance_; }
  Guest& process() { return *process_; }
  MutableBytes memory() const { return memory_; }
  size_t pages() const { return table_.size(); }
  size_t stretches() const { return (pages() - 1) / page::Table::kPagesInStretch + 1; }

  // Whoever uses the table, or anything below, holds this while the guest runs here.
  Task<Gate::Pass> lock() { return lock_.enter(); }
  bool leaving = false;  // a move holds the lock, and will for long
  page::Table& table() { return table_; }

  // A stale page may have been written since it was hashed. A hot one is written again and again.
  bool is_stale(PageNumber page) const { return stale_[page]; }
  const page::PageSet& stale() const { return stale_; }
  bool is_hot(PageNumber page) const { return heat_[page] >= 2; }
  void mark_stale(PageNumber page) { stale_[page] = true; }
  Time scanned_at() const { return scanned_.value_or(Time()); }
  Duration scan_cost() const { return scan_cost_; }  // of the last, to the host and the guest
  double dirty_bytes_per_second() const { return dirty_rate_; }

  // Marks as stale the pages that have been written since the last scan.
  Task<> scan(Priority priority);
  // The pages that are not what the table says, whatever tracking has seen.
  Task<std::vector<PageNumber>> sweep(Priority priority, page::Table::Sweep how = {});
  // The same, urgently. It throws soon after `called_off` is set.
  Task<std::vector<PageNumber>> sweep_in_pause(const std::atomic<bool>& called_off);
  // How long that would take just now, judging by a small part of it.
  Task<Duration> time_sweep();
  // Hashes these pages (ascending) again, and returns those whose content has changed.
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages, Pool& pool,
                                       Priority priority);
  // Those of these pages that are not what the table says, urgently.
  Task<std::vector<PageNumber>> check(std::vector<PageNumber> pages);
  // The same for the stale pages. No page is stale afterwards.
  Task<std::vector<PageNumber>> check_stale();
  // Writes pages that have been hashed into the guest. Any thread, for different pages.
  void place(PageNumber page, Bytes content, const page::Hashes& hashes);
  // The stretches that held only zeros when they were last hashed, in order.
  std::vector<uint32_t> blank_stretches() const;
  // Has the kernel provide all but those, so that neither a move nor its pause waits for memory. It
  // goes from stretch `first` to the end, and then on from the beginning.
  Task<> fault_in(std::vector<uint32_t> blank = {}, size_t first = 0);

  // Keeps the table nearly up to date, at little cost to the guest, until retire().
  void hash_ahead();
  bool is_hashing_ahead() const { return hashing_ahead_; }  // so: it has run here
  void retire();
  bool retired() const { return retired_; }

 private:
  Task<> keep_hashing();
  Task<> hash_cold_pages();

  const proto::GuestDefinition definition_;
  const std::string isolated_tenant_;
  const uint64_t instance_;
  std::unique_ptr<Guest> process_;
  const MutableBytes memory_;
  Gate lock_;
  Gate scanning_;
  page::Table table_;
  page::PageSet stale_;
  std::vector<uint8_t> heat_;  // scans that found it written, halved with time
  std::optional<Time> scanned_;
  Duration scan_cost_{};
  double dirty_rate_ = 0;
  size_t sweeps_timed_ = 0;
  bool hashing_ahead_ = false;
  bool retired_ = false;
  Signal retiring_;
};

}  // namespace gangway::guest
