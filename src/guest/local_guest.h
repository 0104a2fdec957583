#pragma once

#include "base/ids.h"
#include "guest/guest.h"
#include "guest/page_tracker.h"
#include "page/table.h"

namespace gangway::guest {

// A guest's process on this host, with what is known of its pages. Loop only.
class LocalGuest : public std::enable_shared_from_this<LocalGuest> {
 public:
  // A copy that was started empty is known to be all zeros. Of any other, nothing is known yet.
  LocalGuest(proto::GuestDefinition definition, InstanceId instance, std::unique_ptr<Guest> process,
             bool empty);
  ~LocalGuest();

  const proto::GuestDefinition& definition() const { return definition_; }
  const std::string& name() const { return definition_.name(); }
  std::string_view isolated_tenant() const { return isolated_tenant_; }  // empty if it may share
  InstanceId instance() const { return instance_; }
  Guest& process() { return *process_; }
  MutableBytes memory() const { return memory_; }
  size_t pages() const { return table_.size(); }
  size_t stretches() const { return (pages() - 1) / page::Table::kPagesInStretch + 1; }

  // Whoever uses the table, or anything below, holds this while the guest runs here.
  Task<Gate::Pass> lock() { return lock_.enter(); }
  bool leaving = false;  // a move holds the lock, and will for long
  page::Table& table() { return table_; }

  PageTracker& tracker() { return tracker_; }

  // As in PageTracker.
  Task<> scan(Priority priority) { return tracker_.scan(priority); }
  const page::PageSet& stale() const { return tracker_.stale(); }
  bool is_stale(PageNumber page) const { return stale()[page]; }
  void mark_stale(PageNumber page) { tracker_.set_stale(page); }
  double dirty_bytes_per_second() const { return tracker_.dirty_bytes_per_second(); }

  // The pages that are not what the table says, whatever tracking has seen.
  Task<std::vector<PageNumber>> sweep(Priority priority, page::Table::Checkpoint checkpoint = {});
  // How fast an urgent sweep would read on this host, judging by a few stretches on one thread.
  Task<double> measure_read_bytes_per_second();
  // A limit under which a move has lately failed again and again to read all memory in its pauses.
  struct MissedLimit {
    Duration limit{};
    Time at{};
  };
  MissedLimit missed_limit;
  Task<size_t> count_pages_in_use();  // all but those of stretches that a sweep skips as holes
  // Hashes these pages (ascending) again, and returns those whose content has changed.
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages, Pool& pool,
                                       Priority priority);
  // Writes pages that have been hashed into the guest. Any thread, for different pages.
  void place(PageNumber page, Bytes content, const page::Hashes& hashes);
  // The stretches that held only zeros when they were last hashed, in order.
  std::vector<uint32_t> blank_stretches() const;
  // Has the kernel provide all but those, so that neither a move nor its pause waits for memory. It
  // goes from stretch `first` to the end, and then on from the beginning.
  Task<> fault_in(std::vector<uint32_t> blank = {}, size_t first = 0);

  // Starts hash_in_background(), which goes on until retire().
  void hash_ahead();
  bool is_hashing_ahead() const { return hashing_ahead_; }  // so: it has run here
  void retire();
  bool retired() const { return retired_; }
  Task<bool> wait_until_retired(Time deadline);

 private:
  const proto::GuestDefinition definition_;
  const std::string isolated_tenant_;
  const InstanceId instance_;
  std::unique_ptr<Guest> process_;
  const MutableBytes memory_;
  Gate lock_;
  page::Table table_;
  PageTracker tracker_;
  bool hashing_ahead_ = false;
  bool retired_ = false;
  Signal retiring_;
};

}  // namespace gangway::guest
