#include "guest/memory_verifier.h"

namespace gangway::guest {

using Pages = MemoryVerifier::Pages;

MemoryVerifier::MemoryVerifier(LocalGuest& guest, Doubt doubt, Stage stage)
    : guest_(guest),
      doubt_(std::move(doubt)),
      stage_(stage),
      unchecked_(~page::PageSet(guest.pages())) {}

MemoryVerifier::~MemoryVerifier() {
  if (!watch_) return;
  // The kernel takes milliseconds to close a watch.
  spawn("closing a watch", [](std::unique_ptr<AccessWatch> watch) -> Task<> {
    co_await blocking().run([&] { watch.reset(); });
  }(std::move(watch_)));
}

void MemoryVerifier::note_doubt(Doubt doubt) {
  if (!doubt_) doubt_ = std::move(doubt);
}

Task<> MemoryVerifier::inspect(Priority priority) {
  if (!guest_.tracker().uses_kernel()) note_doubt("the kernel does not track its writes");
  if (doubt_) co_return;
  note_doubt(co_await blocking().run([&] { return guest_.memory().inspect(stage_); }, priority));
  if (watch_) note_doubt(watch_->doubt());
}

Task<Duration> MemoryVerifier::quiesce() {
  if (!doubt_ && !watch_) {
    watch_ = co_await blocking().run([&] { return guest_.memory().watch_access(); });
  }
  // A page that is pinned after the inspection loses its protection. No scan may protect it again
  // before the quiet stop, or the pin would go unnoticed.
  const Semaphore::Permit no_scans = co_await guest_.tracker().hold_scans();
  co_await inspect(Priority::kNormal);
  if (!watch_) note_doubt("its hypervisor offers no evidence");
  if (doubt_) co_return Duration();

  Duration stop{};
  const auto wait_for_io = [&] {
    const std::optional<Duration> quiet = guest_.vmm().departure().quiet_stop();
    stop = quiet.value_or(Duration());
    return quiet.has_value();
  };
  if (stage_ == Stage::kHasRun && !co_await blocking().run(wait_for_io, Priority::kUrgent)) {
    note_doubt("the guest's I/O could not be quiesced");
  }
  unchecked_ |= guest_.tracker().take_reported();
  co_return stop;
}

Task<Pages> MemoryVerifier::check_ahead() {
  // Without evidence, one check still spares the pause the writes that tracking has missed so far.
  if (doubt_ && (stage_ != Stage::kHasRun || !unchecked_.all())) co_return Pages();
  GANGWAY_CHECK(doubt_ || has_quiesced());
  guest_.table().take_changed(unchecked_);
  // The reported pages must be read in the pause anyway, but to skip a few would slow a sweep down.
  Pages differing =
      unchecked_.all() ? co_await read_all(Priority::kNormal)
                       : co_await read(unchecked_ - guest_.tracker().reported(), Priority::kNormal);
  unchecked_.reset();
  for (const PageNumber page : differing) unchecked_.set(page);
  co_return differing;
}

size_t MemoryVerifier::pages_to_read_in_pause() const {
  return doubt_ ? guest_.pages() : (unchecked_ | guest_.tracker().reported()).count();
}

Task<Pages> MemoryVerifier::check_in_pause(const std::function<void()>& after_scan) {
  GANGWAY_CHECK(doubt_ || has_quiesced());
  pages_read_in_pause_ = 0;
  const auto scan = [&]() -> Task<> {
    co_await guest_.tracker().scan(Priority::kUrgent);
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

Task<> MemoryVerifier::check_before_loading() {
  GANGWAY_CHECK(doubt_ || has_quiesced());
  pages_read_in_pause_ = 0;
  co_await inspect(Priority::kUrgent);
  if (!doubt_) co_await read_unchecked_in_pause();
  if (!doubt_) co_return;
  co_await look_for_bypass();
  co_await read_all_in_pause();
}

// Without evidence, all memory has just been read. It is read once more only if loading could have
// written past tracking.
Task<Pages> MemoryVerifier::check_after_loading() {
  stage_ = Stage::kAfterLoading;
  const bool has_read_all = doubt_.has_value();
  TaskGroup both;
  both.start(guest_.tracker().scan(Priority::kUrgent));
  both.start(has_read_all ? look_for_bypass() : inspect(Priority::kUrgent));
  co_await both.join();
  const Pages differing = co_await read_unchecked_in_pause();
  const bool must_read_all = has_read_all ? may_bypass_tracking_ : doubt_.has_value();
  co_return must_read_all ? co_await read_all_in_pause() : differing;
}

Task<> MemoryVerifier::look_for_bypass() {
  const auto look = [&] { return guest_.memory().may_bypass_tracking(); };
  if (co_await blocking().run(look, Priority::kUrgent)) may_bypass_tracking_ = true;
}

Task<Pages> MemoryVerifier::check_all() { return read_all(Priority::kNormal); }

// It ends by asking whether the evidence has held until now.
Task<Pages> MemoryVerifier::read_unchecked_in_pause() {
  guest_.table().take_changed(unchecked_);
  const page::PageSet pages = unchecked_ | guest_.tracker().reported();
  Pages differing = co_await read(pages, Priority::kUrgent);
  pages_read_in_pause_ += pages.count();
  unchecked_.reset();
  for (const PageNumber page : differing) unchecked_.set(page);
  if (!guest_.tracker().uses_kernel()) note_doubt("the kernel does not track its writes");
  if (watch_) note_doubt(watch_->doubt());
  co_return differing;
}

Task<Pages> MemoryVerifier::read_all_in_pause() {
  guest_.table().take_changed(unchecked_);
  Pages differing = co_await read_all(Priority::kUrgent);
  pages_read_in_pause_ += guest_.pages();
  unchecked_.reset();
  for (const PageNumber page : differing) unchecked_.set(page);
  co_return differing;
}

Task<Pages> MemoryVerifier::read_all(Priority priority) {
  return guest_.sweep(priority, [this] { throw_if_cancelled(); });
}

Task<Pages> MemoryVerifier::read(const page::PageSet& pages, Priority priority) {
  return guest_.compare(page::members_of(pages), priority, [this] { throw_if_cancelled(); });
}

void MemoryVerifier::throw_if_cancelled() const {
  if (cancelled_) throw Error(Error::kFailed, "the check of its memory was cancelled");
}

}  // namespace gangway::guest
