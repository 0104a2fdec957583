#include "libvirt/migration/attempt.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "libvirt/migration/left_pause.h"
#include "libvirt/migration/quiet_stop.h"
#include "libvirt/qemu/inactive_disks.h"
#include "libvirt/storage/detached.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kWatchInterval = 50ms;
constexpr Duration kSleepIsRepairedWithin = 10s;

}  // namespace

Attempt::Attempt(const std::string& uri, const std::string& uuid, std::string name,
                 guest::Process qemu, const ImageLinks& images, Path notes)
    : uri_(uri),
      uuid_(uuid),
      name_(std::move(name)),
      qemu_(std::move(qemu)),
      images_(images),
      notes_(std::move(notes)),
      events_(Connection(uri), uuid, JobHistory::kEvents),
      job_(std::make_shared<SourceJob>(uri, uuid)) {}

// libvirt may call a guest running that sleeps, or that has powered off to be restarted.
void Attempt::check_before_start() {
  const std::string run_state = ask_run_state();
  JobHistory history = look();
  history.run_state = run_state;
  const std::string change = why_move_ends(history);
  if (change.empty()) return;
  if (run_state == "suspended") repair_sleep();
  throw Error(Error::kConflict, "{}", change);
}

void Attempt::start() {
  job_->prepare_anchor(qemu_, command_for_left_pause(uri_, uuid_, name_, notes_));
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

JobHistory Attempt::look() {
  QemuEvents::Seen seen = events_.look();
  const std::lock_guard lock(mutex_);
  return {at_begin_, std::move(seen.events), run_state_, seen.state};
}

std::string Attempt::ask_run_state() {
  return job_->ask("asking its QEMU for its state", "query-status").value("status", "");
}

void Attempt::check() {
  std::string change = why_move_ends(look());
  {
    const std::lock_guard lock(mutex_);
    if (change_.empty() && is_watched_) change_ = change;
    change = change_;
  }
  if (change.empty()) return;
  cancel();
  throw Error(Error::kConflict, "{}", change);
}

// libvirt lets nobody resume a domain in the job, so one that is paused now stays so.
void Attempt::stop() {
  const std::lock_guard ending(ending_);
  if (stays_paused_) throw Error(Error::kFailed, "the domain's migration has been cancelled");
  const bool is_running = job_->is_running();
  Hold(notes_).begin(is_running);
  has_stopped_it_ = is_running;
  if (!is_running) return;
  job_->suspend();
  is_stop_done_ = true;
  Hold(notes_).note_stop_in_job();
}

// QEMU answers only once its stop has waited for the disks, and after the events that came before.
void Attempt::hold_qemu() {
  const std::string run_state = ask_run_state();
  {
    const std::lock_guard lock(mutex_);
    run_state_ = run_state;
  }
  if (run_state != "paused") check();
  // libvirt has not heard of a resume by QEMU's monitor, or has ignored the suspend.
  if (run_state == "running") throw Error(Error::kConflict, "the guest did not stop for its pause");
  // QEMU 7.2 crashes if it must give up disks that it has not taken up since the last migration.
  if (at_begin_.state == VIR_DOMAIN_PAUSED) {
    with_handle("asking whether its disks are active", [](const DomainHandle& domain) {
      if (has_inactive_disks(domain)) throw Error(Error::kConflict, "they are not");
    });
  }
  save_.hold();
  checked_while_held_ = run_detached([weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->check();
  });
}

void Attempt::with_handle(std::string_view doing, void (*work)(const DomainHandle&)) {
  job_->with_domain(doing, [work](virDomainPtr domain) {
    libvirt::check(virDomainRef(domain));
    work(DomainHandle(domain));
    return "";
  });
}

// Nothing happens in a QEMU that is held, so the check of hold_qemu() has seen all that came
// before.
std::string Attempt::finish(uint64_t max_bytes) {
  checked_while_held_.get();
  job_->forget_left_pause();  // only this daemon may now decide whether QEMU opens its disks again
  std::string saved;
  explain_failure([&] { saved = save_.finish(max_bytes); });
  return saved;
}

void Attempt::give_up_disks() {
  explain_failure([&] { save_.give_up_disks(); });
  check();
  const std::lock_guard lock(mutex_);
  is_watched_ = false;
  if (!change_.empty()) throw Error(Error::kConflict, "{}", change_);
}

// A step fails if the watch has cancelled the job, which then knows the better reason.
void Attempt::explain_failure(const std::function<void()>& step) {
  try {
    step();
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

void Attempt::abandon() {
  is_watched_ = false;
  job_->forget_left_pause();
  save_.interrupt();
}

bool Attempt::cancel() {
  const std::lock_guard ending(ending_);
  if (stays_paused_) return *stays_paused_;
  is_watched_ = false;
  stays_paused_ = end_job();
  return *stays_paused_;
}

// Commands may be waiting for the job, so the disks are taken up again before it ends.
bool Attempt::end_job() {
  const bool may_have_saved = save_.interrupt();
  const bool has_own_images = !may_have_saved || images_.put_back();
  bool stays_paused = !has_own_images;
  try {
    const JobHistory history = look();
    stays_paused |= is_left_to_libvirt(history);
    if (has_stopped_it_ && !stays_paused) {
      job_->cancel();
      // That resumes the guest before it ends the job, so a suspend may get a migration's reason.
      stays_paused = !history.has("SUSPEND") && was_stopped_again(history, look());
    } else {
      if (may_have_saved && has_own_images) with_handle("activating its disks", activate_disks);
      job_->end();
    }
    if (history.has("SUSPEND")) repair_sleep();
  } catch (const Error& error) {
    // The job ends with its connection, and the domain can then be resumed as any other.
    spdlog::warn("cancelling a domain's migration: {}", error.what());
  }
  return stays_paused;
}

void Attempt::repair_sleep() {
  const auto tell_qemu = [&](const std::string& command) {
    job_->ask("mending its state", command);
  };
  for (const Time deadline = now() + kSleepIsRepairedWithin; now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    const std::string in_qemu = ask_run_state();
    const Repair repair = next_repair(events_.look().state, in_qemu, is_stop_done_);
    if (ask_run_state() != in_qemu) continue;
    if (repair == Repair::kNone) break;
    if (repair == Repair::kWake) tell_qemu("system_wakeup");
    if (repair == Repair::kStopAndContinueInQemu) tell_qemu("stop");
    if (repair == Repair::kStopAndContinueInQemu || repair == Repair::kContinueInQemu)
      tell_qemu("cont");
    if (repair == Repair::kResume) job_->resume();
  }
  if (is_stop_done_) with_handle("renewing its leases", renew_leases);
}

}  // namespace gangway::libvirt
