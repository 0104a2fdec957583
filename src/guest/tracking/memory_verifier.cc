#include "guest/tracking/memory_verifier.h"

#include "base/cpu_limiter.h"
#include "base/starvation.h"

namespace gangway::guest {

using Pages = MemoryVerifier::Pages;

MemoryVerifier::MemoryVerifier(LocalGuest& guest, Doubt doubt)
    : guest_(guest),
      doubt_(std::move(doubt)),
      unchecked_(~page::PageSet(guest.pages())),
      read_log_(std::make_shared<ReadLog>(guest.pages())),
      outdated_reads_(guest.pages()) {}

void MemoryVerifier::note_doubt(Doubt doubt) {
  if (!doubt_) doubt_ = std::move(doubt);
}

Task<> MemoryVerifier::inspect(Priority priority) {
  note_doubt(guest_.tracker().failure());
  if (doubt_) co_return;
  note_doubt(co_await blocking().run([&] { return guest_.memory().inspect(); }, priority));
}

// A write between the scan and the new start is reported by neither. So all memory must be read
// again afterwards.
Task<> MemoryVerifier::clear_accumulated_changes(PageTracker::End end) {
  if (doubt_ || !guest_.memory().changes_accumulate()) co_return;
  co_await guest_.tracker().scan(Priority::kNormal);
  if (!guest_.tracker().uses_kernel()) co_return;
  unchecked_.set();
  has_swept_ = false;
  co_await guest_.tracker().start(end);
}

Task<Duration> MemoryVerifier::quiesce() {
  GANGWAY_CHECK(guest_.tracker().has_started());
  co_await clear_accumulated_changes(PageTracker::End::kSource);
  // A page that is pinned after the inspection loses its protection. No scan may protect it again
  // before the quiet stop, or the pin would go unnoticed.
  const Semaphore::Permit no_scans = co_await guest_.tracker().hold_scans();
  co_await inspect(Priority::kNormal);
  if (doubt_) co_return Duration();

  const CpuLimiter::Lifted cpu_lifted;
  Duration stop{};
  const auto wait_for_io = [&] {
    const std::optional<Duration> quiet = guest_.vmm().departure().quiet_stop();
    stop = quiet.value_or(Duration());
    return quiet.has_value();
  };
  if (!co_await blocking().run(wait_for_io, Priority::kUrgent)) {
    note_doubt("the guest's I/O could not be quiesced");
  }
  unchecked_ |= guest_.tracker().take_reported();
  take_set_pages();
  outdated_reads_.reset();
  read_log_->note_quiet_stop();
  has_quiesced_ = true;
  co_return stop;
}

page::PageSet MemoryVerifier::take_set_pages() {
  page::PageSet set(guest_.pages());
  guest_.table().take_changed(set);
  unchecked_ |= set;
  outdated_reads_ |= set;
  return set;
}

void MemoryVerifier::take_transfers_reads() {
  const page::PageSet matching = read_log_->take();
  take_set_pages();
  unchecked_ -= matching - outdated_reads_;
}

Task<Pages> MemoryVerifier::check_ahead() {
  // Without evidence, one check still spares the pause the writes that tracking has missed so far.
  if (doubt_ && has_swept_) co_return Pages();
  GANGWAY_CHECK(doubt_ || has_quiesced());
  take_transfers_reads();
  const page::PageSet unreported = unchecked_ - guest_.tracker().reported();
  pages_read_ahead_ = unreported.count();
  // The reported pages must be read in the pause anyway, but to skip a few would slow a sweep down.
  Pages differing = has_swept_ && !unchecked_.all()
                        ? co_await read(unreported, Priority::kNormal)
                        : co_await sweep({unchecked_}, Priority::kNormal);
  has_swept_ = true;
  unchecked_.reset();
  note_differing(differing);
  co_return differing;
}

Task<Pages> MemoryVerifier::check_chunks(std::vector<PageRange> chunks) {
  if (doubt_) co_return Pages();
  GANGWAY_CHECK(has_quiesced());
  take_transfers_reads();
  co_return co_await read_chunks(std::move(chunks));
}

Task<Pages> MemoryVerifier::read_chunks(std::vector<PageRange> chunks) {
  Pages differing = co_await sweep({unchecked_, chunks}, Priority::kNormal);
  for (const PageRange& chunk : chunks) unchecked_.set(chunk.begin, chunk.end - chunk.begin, false);
  note_differing(differing);
  co_return differing;
}

void MemoryVerifier::note_differing(const Pages& pages) {
  for (const PageNumber page : pages) {
    unchecked_.set(page);
    outdated_reads_.set(page);
  }
}

// Until the first sweep, the pages that were never used count as unchecked too.
size_t MemoryVerifier::pages_to_read_ahead() const {
  const size_t unchecked = unchecked_.count();
  const size_t unused = has_swept_ ? 0 : guest_.pages() - guest_.pages_in_use();
  return unchecked - std::min(unchecked, unused);
}

size_t MemoryVerifier::pages_to_read_in_pause() const {
  return doubt_ ? guest_.pages_in_use() : (unchecked_ | guest_.tracker().reported()).count();
}

Task<Pages> MemoryVerifier::check_in_pause(const std::function<void()>& after_scan) {
  GANGWAY_CHECK(doubt_ || has_quiesced());
  pages_read_in_pause_ = 0;
  const auto scan = [&]() -> Task<> {
    co_await guest_.tracker().scan_in_pause();
    after_scan();
  };
  Pages differing;
  TaskGroup both;
  both.start(scan());
  both.start([&]() -> Task<> {
    co_await inspect(Priority::kUrgent);
    if (doubt_) differing = co_await read_all_in_pause();
  });
  co_await both.join();
  if (doubt_) co_return differing;

  differing = co_await read_unchecked_in_pause();
  co_return doubt_ ? co_await read_all_in_pause() : differing;
}

// Tracking starts this late because it reports our own writes, and each splits a huge page.
Task<> MemoryVerifier::renew_evidence(Priority priority) {
  PageTracker& tracker = guest_.tracker();
  co_await (tracker.has_started() ? tracker.scan(priority)
                                  : tracker.start(PageTracker::End::kDestination));
  co_await inspect(priority);
  unchecked_ |= tracker.take_reported();
  has_quiesced_ = true;
}

// Even without evidence: the first read of a page of a file may be slow, since it allocates it.
Task<> MemoryVerifier::check_arrived_pages() {
  constexpr size_t kManyOneIn = 16;  // of its pages: fewer are not worth another sweep
  co_await renew_evidence(Priority::kNormal);
  if (guest_.memory().changes_accumulate()) co_await guest_.count_pages_in_use();
  if (!unchecked_.all() && unchecked_.count() > guest_.pages_in_use() / kManyOneIn)
    co_await clear_accumulated_changes(PageTracker::End::kDestination);
  co_await check_ahead();
}

Task<> MemoryVerifier::check_filled_chunks(FilledChunks& filled) {
  const std::vector<PageRange> chunks = filled.after(take_set_pages());
  if (chunks.empty() || !can_check_chunks()) co_return;
  PageTracker& tracker = guest_.tracker();
  if (!tracker.has_started()) co_await tracker.start_unprotected();
  co_await tracker.scan_chunks(chunks);
  co_await inspect(Priority::kNormal);
  unchecked_ |= tracker.take_reported();
  if (doubt_) co_return;
  co_await read_chunks(chunks);
}

// Without evidence, all memory is read now, since nothing can be repaired after loading. It is read
// again afterwards if tracking might miss what loading writes.
Task<> MemoryVerifier::check_before_loading() {
  pages_read_in_pause_ = 0;
  sees_loading_ = false;
  co_await renew_evidence(Priority::kUrgent);
  if (!doubt_) co_await read_unchecked_in_pause();
  if (!doubt_) co_return;
  sees_loading_ = !co_await may_bypass_tracking();
  co_await read_all_in_pause();
}

Task<Pages> MemoryVerifier::still_differing() {
  pages_read_in_pause_ += unchecked_.count();
  co_return co_await read(unchecked_, Priority::kUrgent);
}

Task<Pages> MemoryVerifier::check_after_loading() {
  bool may_bypass = false;
  TaskGroup both;
  both.start(guest_.tracker().scan_in_pause());
  both.start([&]() -> Task<> {
    co_await inspect(Priority::kUrgent);
    if (sees_loading_) may_bypass = co_await may_bypass_tracking();
  });
  co_await both.join();
  const bool can_skip = guest_.tracker().uses_kernel() && (sees_loading_ ? !may_bypass : !doubt_);
  note_doubt(guest_.tracker().failure());
  co_return co_await (can_skip ? read_unchecked_in_pause() : read_all_in_pause());
}

Task<bool> MemoryVerifier::may_bypass_tracking() {
  if (!guest_.tracker().uses_kernel()) co_return true;
  co_return co_await blocking().run([&] { return guest_.memory().may_bypass_tracking(); },
                                    Priority::kUrgent);
}

Task<std::optional<Pages>> MemoryVerifier::check_all() {
  Pages differing = co_await read_all(Priority::kNormal);
  if (differing.empty() || !guest_.vmm().departure().writes_after_saving()) co_return differing;
  // No page has been protected since before the pause, which has read all that a scan now reports.
  PageTracker& tracker = guest_.tracker();
  tracker.take_reported();
  co_await tracker.scan_in_pause();
  if (!tracker.uses_kernel()) co_return std::nullopt;
  std::erase_if(differing, [&](PageNumber page) { return tracker.reported()[page]; });
  co_return differing;
}

// It ends by asking whether the evidence has held until now.
Task<Pages> MemoryVerifier::read_unchecked_in_pause() {
  take_set_pages();
  const page::PageSet pages = unchecked_ | guest_.tracker().reported();
  Pages differing = co_await read(pages, Priority::kUrgent);
  pages_read_in_pause_ += pages.count();
  unchecked_.reset();
  note_differing(differing);
  note_doubt(guest_.tracker().failure());
  co_return differing;
}

Task<Pages> MemoryVerifier::read_all_in_pause() {
  const CoresReserved cores;
  take_set_pages();
  Pages differing = co_await read_all(Priority::kUrgent);
  pages_read_in_pause_ += guest_.pages();
  unchecked_.reset();
  note_differing(differing);
  co_return differing;
}

Task<Pages> MemoryVerifier::read_all(Priority priority) {
  return sweep({~page::PageSet(guest_.pages())}, priority);
}

Task<Pages> MemoryVerifier::sweep(Part part, Priority priority) {
  return guest_.sweep(std::move(part), priority, [this] { throw_if_cancelled(); });
}

Task<Pages> MemoryVerifier::read(const page::PageSet& pages, Priority priority) {
  return guest_.compare(page::members_of(pages), priority, [this] { throw_if_cancelled(); });
}

void MemoryVerifier::throw_if_cancelled() const {
  if (cancelled_) throw Error(Error::kFailed, "the check of its memory was cancelled");
}

}  // namespace gangway::guest
