#pragma once

#include "base/ids.h"
#include "guest/tracking/page_tracker.h"
#include "guest/tracking/sweep.h"
#include "guest/vmm.h"
#include "page/digest_table.h"

namespace gangway::guest {

// Empty if its pages may be shared with other tenants.
inline std::string isolated_tenant_of(const proto::GuestDefinition& guest) {
  return guest.isolated() ? "tenant " + guest.tenant() : "";
}

// One instance on this host, with the hashes and the dirty state of its pages. Loop only.
class LocalGuest : public std::enable_shared_from_this<LocalGuest> {
 public:
  // An instance that was started empty is known to be all zeros. Of any other, nothing is known
  // yet.
  LocalGuest(proto::GuestDefinition definition, InstanceId instance, std::unique_ptr<Vmm> vmm,
             bool empty);
  ~LocalGuest();

  const proto::GuestDefinition& definition() const { return definition_; }
  const std::string& name() const { return definition_.name(); }
  std::string_view isolated_tenant() const { return isolated_tenant_; }  // empty if it may share
  InstanceId instance() const { return instance_; }
  Vmm& vmm() { return *vmm_; }
  Memory& memory() const { return memory_; }
  uint64_t bytes() const { return pages() * kPageSize; }
  size_t pages() const { return table_.size(); }
  size_t chunks() const { return (pages() - 1) / page::DigestTable::kPagesInChunk + 1; }

  // While the guest runs here, a caller must hold this lock to use the table or any method below.
  Task<Semaphore::Permit> lock() { return lock_.acquire(); }
  // The same lock for a move, which will hold it for long. So others look at is_leaving() first.
  Task<std::shared_ptr<Semaphore::Permit>> lock_to_leave();
  bool is_leaving() const { return !move_lock_.expired(); }
  page::DigestTable& table() { return table_; }

  PageTracker& tracker() { return tracker_; }

  // As in PageTracker.
  Task<> scan(Priority priority) { return tracker_.scan(priority); }
  const page::PageSet& stale() const { return tracker_.stale(); }
  bool is_stale(PageNumber page) const { return stale()[page]; }
  void mark_stale(PageNumber page) { tracker_.set_stale(page); }
  double dirty_bytes_per_second() const { return tracker_.dirty_bytes_per_second; }

  // What the agent's trials have found. It needs no lock.
  struct Compression {
    double share = 0;  // that plain compression leaves; 0 if a quick sample tells as much
    double similarity_saving = 0;  // a share of that
    double sampled_size = 0;       // QuickSample::size() at that time
    Time tried_at{};
    Duration interval{};  // until the next trial
  };
  Compression compression;

  // Reads all memory, and returns the pages that differ from the table. It does not rely on dirty
  // tracking.
  Task<std::vector<PageNumber>> sweep(Priority priority, Checkpoint checkpoint = {});
  Task<std::vector<PageNumber>> sweep(Part part, Priority priority, Checkpoint checkpoint = {});
  Time swept_at() const { return swept_at_; }  // when a sweep last got further
  // As sweep(), for some pages.
  Task<std::vector<PageNumber>> compare(std::vector<PageNumber> pages, Priority priority,
                                        Checkpoint checkpoint = {});
  // How fast a pause would read its memory. It reads about that many pages in the same way, and
  // none that is swapped out.
  Task<double> measure_read_bytes_per_second(size_t pages_to_read);
  // Finds the memory that is in use. The rest has the right hashes, and so is no longer stale.
  Task<UsedMemory> survey_use(Pool& pool, Priority priority = Priority::kNormal);
  Task<size_t> count_pages_in_use();
  size_t pages_in_use() const { return pages_in_use_; }  // at the last look, or else all
  // Hashes these pages (ascending) again, and returns those whose content has changed.
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages, Pool& pool,
                                       Priority priority);
  // Writes pages that have been hashed into the guest. Any thread, for different pages.
  void place(std::span<const PageNumber> pages, Bytes content,
             std::span<const page::Hashes> hashes);
  // The chunks that held only zeros when they were last hashed, in order.
  std::vector<uint32_t> zero_chunks() const;
  // Makes the kernel allocate all chunks except `zero_chunks`, so that neither a move nor its pause
  // waits for memory. It goes from chunk `first` to the end, and then continues from the beginning.
  // It passes over those that `is_begun` when their turn comes, since it has come too late for
  // them.
  Task<> prefault(std::vector<uint32_t> zero_chunks = {}, size_t first = 0,
                  std::function<bool(PageRange)> is_begun = nullptr);

  // Notes that the guest runs here. That ends the tracking of a move, gives the guest its huge
  // pages back, and starts hash_in_background() until retire().
  void note_running();
  bool has_run_here() const { return has_run_here_; }
  // Whether it waits for this daemon to resume it. That is unknown of an instance that was started
  // with its memory, or adopted, until note_running().
  enum class Pause { kNone, kForMove, kUnknown };
  Pause pause() const { return pause_; }
  void note_pause(Pause pause) { pause_ = pause; }  // any thread may call
  void retire();
  bool retired() const { return retired_; }
  Task<bool> wait_until_retired(Time deadline);

 private:
  PageRange pages_of(size_t chunk) const;

  const proto::GuestDefinition definition_;
  const std::string isolated_tenant_;
  const InstanceId instance_;
  std::unique_ptr<Vmm> vmm_;
  Memory& memory_;
  Semaphore lock_;
  std::weak_ptr<Semaphore::Permit> move_lock_;  // from when a move begins to wait for it
  page::DigestTable table_;
  PageTracker tracker_;
  size_t pages_in_use_ = pages();
  std::atomic<Time> swept_at_;
  std::atomic<Pause> pause_;
  bool has_run_here_ = false;
  bool retired_ = false;
  CondVar retiring_;
};

}  // namespace gangway::guest
