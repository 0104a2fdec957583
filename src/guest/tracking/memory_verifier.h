#pragma once

#include "guest/local_guest.h"
#include "guest/tracking/filled_chunks.h"
#include "guest/tracking/read_log.h"

namespace gangway::guest {

// Finds the pages of one end of a move that differ from their hashes in the table. In the pause it
// reads only what could have changed, if it has evidence of that, and otherwise all memory.
//
// The evidence begins at a quiet stop, when no I/O is in flight and the memory has no way into it
// but the tracked mapping. From then on, whatever writes a page either breaks its protection or
// finds it broken, so some later scan reports the page. It need not be the last scan: a direct read
// is reported when it starts, and lands later. A page may therefore go unread in the pause if it
// was read after the quiet stop, no scan has reported it since, and its hashes have not been set
// again.
//
// Loop only, one call at a time. Its user is the only user of the guest's table.
class MemoryVerifier {
 public:
  using Pages = std::vector<PageNumber>;

  // With a `doubt` it always reads all memory, for that reason. The guest must outlive it.
  MemoryVerifier(LocalGuest& guest, Doubt doubt);

  // Why all memory must be read in the pause, as far as is known yet. A doubt never goes away.
  const Doubt& doubt() const { return doubt_; }
  void note_doubt(Doubt doubt);  // at any time but in a pause
  // Looks at the guest's own process for a doubt. It is quick.
  Task<> inspect(Priority priority);

  // Makes a quiet stop, and returns how long the guest stood still for it. Tracking must have
  // started. Repeating it spares the pause the pages that were written only before.
  Task<Duration> quiesce();
  bool has_quiesced() const { return has_quiesced_; }

  // For the transfer. What that reads after a quiet stop is left out of the next two.
  const std::shared_ptr<ReadLog>& read_log() const { return read_log_; }
  // Reads what the pause would otherwise have to, at an ordinary priority, while the guest runs.
  Task<Pages> check_ahead();
  Task<Pages> check_chunks(std::vector<PageRange> chunks);  // a part of that
  // How many pages with content check_ahead() would read, as far as is known yet.
  size_t pages_to_read_ahead() const;
  size_t pages_read_ahead() const { return pages_read_ahead_; }  // by its last call
  size_t pages_to_read_in_pause() const;

  // At a source, whose guest is paused: scans, calls `after_scan`, and reads what could have
  // changed.
  Task<Pages> check_in_pause(const std::function<void()>& after_scan);
  // At a destination, which has no I/O and so needs no quiet stop. The first starts the tracking,
  // and stands for check_ahead(). The second runs while the final pages are still arriving.
  Task<> check_arrived_pages();
  Task<> check_before_loading();
  // Before those, and often: checks the chunks that `filled` chooses, and protects no others.
  Task<> check_filled_chunks(FilledChunks& filled);
  bool can_check_chunks() const { return !doubt_ && !guest_.memory().changes_accumulate(); }
  Task<Pages> still_differing();  // of those that were found, once all pages have arrived
  Task<Pages> check_after_loading();
  // At a source, after the pause: reads all memory at an ordinary priority. It leaves out what the
  // hypervisor has written since it saved its devices, and returns nothing if it cannot tell.
  Task<std::optional<Pages>> check_all();
  // While this is set, the calls above throw soon.
  void set_cancelled(bool cancelled) { cancelled_ = cancelled; }

  size_t pages_read_in_pause() const { return pages_read_in_pause_; }

 private:
  Task<Pages> read_all(Priority priority);
  Task<Pages> sweep(Part part, Priority priority);
  Task<Pages> read_chunks(std::vector<PageRange> chunks);
  Task<Pages> read(const page::PageSet& pages, Priority priority);
  Task<Pages> read_unchecked_in_pause();
  Task<Pages> read_all_in_pause();
  page::PageSet take_set_pages();
  void note_differing(const Pages& pages);
  void take_transfers_reads();
  Task<> clear_accumulated_changes(PageTracker::End end);
  Task<> renew_evidence(Priority priority);
  Task<bool> may_bypass_tracking();
  void throw_if_cancelled() const;

  LocalGuest& guest_;
  Doubt doubt_;
  bool has_quiesced_ = false;
  bool sees_loading_ = false;  // there is no evidence, but tracking will see what loading writes
  page::PageSet unchecked_;    // not read since the quiet stop, set again since, or found to differ
  bool has_swept_ = false;
  const std::shared_ptr<ReadLog> read_log_;
  page::PageSet outdated_reads_;  // set again or found to differ, perhaps after the transfer's read
  std::atomic<bool> cancelled_ = false;
  size_t pages_read_ahead_ = 0;
  size_t pages_read_in_pause_ = 0;
};

}  // namespace gangway::guest
