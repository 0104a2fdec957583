#include "libvirt/migration/attempt.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "libvirt/connection/xml.h"
#include "libvirt/migration/job_end.h"
#include "libvirt/qemu/run_state.h"
#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kWatchInterval = 50ms;
constexpr Duration kQemuAnswersWithin = 2s;  // unless it has begun its save

}  // namespace

Attempt::Attempt(const std::string& uri, const std::string& uuid, const ImageLinks& images,
                 Hold hold)
    : uri_(uri),
      uuid_(uuid),
      images_(images),
      hold_(std::move(hold)),
      events_(Connection(uri), uuid, JobHistory::kEvents),
      job_(std::make_shared<SourceJob>(uri, uuid)),
      events_of_job_(std::in_place, job_->connection(), uuid, JobHistory::kEvents) {
  const pugi::xml_document xml = parse_xml(job_->xml());
  known_.preserves_a_crash = !!xml.select_node("domain[on_crash='preserve']");
  known_.watchdog_pauses = !!xml.select_node("domain/devices/watchdog[@action='pause']");
  known_.at_begin = events_.look().state;
}

// libvirt may call a guest running that sleeps, or that has powered off to be restarted.
void Attempt::check_before_start() {
  const std::string run_state = ask_run_state(*job_);
  JobHistory history = look();
  history.run_state = run_state;
  const std::string change = judge(history).change;
  if (change.empty()) return;
  if (run_state == "suspended") repair_sleep(*job_, [this] { return look(); });
  throw Error(Error::kConflict, "{}", change);
}

void Attempt::start(const Path& directory, uint64_t memory_bytes,
                    const std::string& prepared_cookie) {
  saver_ = std::make_unique<StateSaver>(job_, directory, memory_bytes, prepared_cookie);
  known_.qemu_may_stop_it = !saver_->waits_for_our_stop();
  std::thread([weak = weak_from_this()] {
    for (;; std::this_thread::sleep_for(kWatchInterval)) {
      const std::shared_ptr<Attempt> self = weak.lock();
      if (!self || !self->is_watched_) return;
      try {
        self->check();
      } catch (const Error& error) {
        spdlog::debug("watching a moving domain: {}", error.what());  // the move checks it too
      }
    }
  }).detach();
}

JobHistory Attempt::history_with(std::vector<QemuEvents::Event> events) {
  const std::lock_guard lock(mutex_);
  JobHistory history = known_;
  history.events = std::move(events);
  history.gangway_stopped_it = job_->has_suspended();
  return history;
}

// If libvirtd has died, a suspend may have been its last deed, and the next one will undo that.
// QEMU still knows, and its monitor is free until then.
JobHistory Attempt::look() {
  try {
    QemuEvents::Seen seen = events_.look();
    JobHistory history = history_with(std::move(seen.events));
    history.state = seen.state;
    return history;
  } catch (const Error&) {
    std::call_once(asking_qemu_, [this] {
      const pugi::xml_document xml = parse_xml(job_->xml());
      note_if_paused(run_state_without_libvirtd(xml.first_child().child_value("name")));
    });
    throw;
  }
}

// QEMU calls no stop of its own "paused".
void Attempt::note_if_paused(const std::string& run_state) {
  const std::lock_guard lock(mutex_);
  if (run_state == "paused") known_.run_state = run_state;
}

JobHistory Attempt::history_without_libvirtd() {
  std::unique_lock lock(mutex_);
  auto events = (events_of_job_ ? *events_of_job_ : events_).heard();
  lock.unlock();
  return history_with(std::move(events));
}

bool Attempt::check() {
  std::unique_lock checking(checking_);
  const Verdict verdict = judge(look());
  std::unique_lock lock(mutex_);
  if (change_.empty() && is_watched_) {
    change_ = verdict.change;
    if (verdict.stopped_early) stopped_early_ = true;
    if (change_.empty() && was_running_at_begin()) note_suspend(verdict.should_be_paused);
  }
  const std::string change = change_;
  lock.unlock();
  checking.unlock();
  // Others can end the job too, as `virsh domjobabort` does, and libvirt then resumes the guest.
  if (!change.empty() || (verdict.has_failed && verdict.should_be_paused)) cancel();
  if (!change.empty()) throw Error(Error::kConflict, "{}", change);
  return !verdict.should_be_paused;
}

// Under `mutex_`. From allow_stop() on, the hold is the caller's to write.
void Attempt::note_suspend(bool is_suspended) {
  if (known_.pause_asked_at || has_noted_suspend_ == is_suspended) return;
  is_suspended ? hold_.begin_owing_a_suspend() : hold_.end();
  has_noted_suspend_ = is_suspended;
  if (is_suspended) spdlog::info("a domain has been suspended during its move");
}

// QEMU may go on to its save with no other event, and the suspend then looks like its own stop.
void Attempt::allow_stop() {
  std::unique_lock lock(mutex_);
  if (known_.pause_asked_at) return;
  known_.pause_asked_at = now();
  events_of_job_.reset();
  if (!has_noted_suspend_) return;
  lock.unlock();
  auto answer = run_detached([job = job_] { return ask_run_state(*job); });
  if (answer.wait_for(kQemuAnswersWithin) == std::future_status::ready)
    note_if_paused(answer.get());
}

// QEMU crashes if it resumes a guest whose save it has completed while that slept. So the check
// comes first, while QEMU is still held.
StateSaver::State Attempt::finish() {
  check();
  try {
    StateSaver::State state = saver_->finish();
    const std::lock_guard lock(mutex_);
    if (!state.run_state.empty()) known_.run_state = state.run_state;
    return state;
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    if (change_.empty()) throw;
    throw Error(Error::kConflict, "{}", change_);
  }
}

std::optional<Time> Attempt::last_stop() {
  std::optional<Time> last;
  for (const QemuEvents::Event& event : events_.heard()) {
    if (event.name == "STOP") last = event.at;
  }
  return last;
}

bool Attempt::cancel() {
  const std::lock_guard ending(ending_);
  if (stays_paused_) return *stays_paused_;
  is_watched_ = false;
  stays_paused_ = end_and_keep_pause();
  const std::lock_guard lock(mutex_);
  if (has_noted_suspend_ && !owes_a_suspend_)
    known_.pause_asked_at ? hold_.begin(/*was_running=*/!*stays_paused_) : hold_.end();
  return *stays_paused_;
}

// libvirt resumes a domain that was running at Begin, whoever has paused it since.
bool Attempt::end_and_keep_pause() {
  if (!images_.put_back(/*is_saving=*/true) && can_stay_paused() && !images_.put_back())
    return true;
  const Look look = [this] { return this->look(); };
  end_job(uri_, uuid_, *job_, *saver_, look);
  try {
    const JobHistory history = look();
    const bool stays_paused = judge(history).should_be_paused;
    if (stays_paused && history.state->state != VIR_DOMAIN_PAUSED) job_->suspend_again();
    if (history.has("GUEST_PANICKED")) finish_restart(*job_, look);
    if (history.has("SUSPEND")) repair_sleep(*job_, look);
    return stays_paused;
  } catch (const Error& error) {
    spdlog::warn("cancelling a domain's migration: {}", error.what());
    return owes_a_suspend_ =
               was_running_at_begin() && judge(history_without_libvirtd()).should_be_paused;
  }
}

// QEMU and libvirt resume a guest whose stream fails, but not one whose stream has ended.
bool Attempt::can_stay_paused() {
  if (!saver_->stopped_since()) return false;
  saver_->release_qemu();
  return !saver_->is_performing_after(Connection::kTimeout) && saver_->has_performed();
}

}  // namespace gangway::libvirt
