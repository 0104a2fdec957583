#include "libvirt/migration/attempt.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "libvirt/connection/xml.h"
#include "libvirt/qemu/run_state.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kWatchInterval = 50ms;
constexpr Duration kPerformEndsWithin = 1s;  // of the end of its stream
constexpr Duration kRestartsWithin = 10s;

constexpr char kEvents[] =
    "^(STOP|SHUTDOWN|SUSPEND|GUEST_PANICKED|WATCHDOG|DEVICE_DELETED|RESET|MIGRATION_PASS)$";
constexpr char kStopsAndCauses[] =
    "^(STOP|SHUTDOWN|SUSPEND|GUEST_PANICKED|WATCHDOG|BLOCK_IO_ERROR|MIGRATION_PASS)$";

bool has_event(const QemuEvents::Seen& seen, std::string_view name, std::string_view detail = "") {
  return std::ranges::any_of(seen.events, [&](const QemuEvents::Event& event) {
    return event.name == name && event.details.find(detail) != std::string::npos;
  });
}

// QEMU begins a second pass over memory before or just after it stops the guest by itself.
bool has_passed_over_memory(const QemuEvents::Seen& seen) {
  return has_event(seen, "MIGRATION_PASS", ":2}");
}

// Whether QEMU has stopped the guest, and has told of no cause.
bool has_only_stopped(const QemuEvents::Seen& seen) {
  return has_event(seen, "STOP") && !has_passed_over_memory(seen) &&
         std::ranges::all_of(seen.events, [](const QemuEvents::Event& event) {
           return event.name == "STOP" || event.name == "MIGRATION_PASS";
         });
}

}  // namespace

Attempt::Attempt(const std::string& uri, const std::string& uuid, const ImageLinks& images,
                 Hold hold)
    : images_(images),
      hold_(std::move(hold)),
      events_(Connection(uri), uuid, kEvents),
      job_(std::make_shared<SourceJob>(uri, uuid)),
      at_begin_(events_.look().state),
      stops_(std::in_place, job_->connection(), uuid, kStopsAndCauses) {}

void Attempt::allow_stop() {
  const std::lock_guard lock(mutex_);
  may_stop_ = true;
  stops_.reset();
}

bool Attempt::has_heard_of_a_suspend() {
  const std::lock_guard lock(mutex_);
  if (!stops_ || stopped_early_) return false;
  std::vector<QemuEvents::Event> events;
  size_t number = 0;
  for (QemuEvents::Event& event : stops_->heard()) {
    if (++number > heard_before_it_ran_ || event.name != "STOP") events.push_back(std::move(event));
  }
  return has_only_stopped({.events = std::move(events)});
}

void Attempt::start(const Path& directory, uint64_t memory_bytes,
                    const std::string& prepared_cookie) {
  saver_ = std::make_unique<StateSaver>(job_, directory, memory_bytes, prepared_cookie);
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

// If libvirtd has died, a suspend may have been its last deed, and the next one will undo that.
// QEMU still knows: it calls no stop of its own "paused". A libvirtd that ends in order undoes the
// suspend itself, but has passed on QEMU's event by then.
Attempt::Seen Attempt::look() {
  try {
    return events_.look();
  } catch (const Error&) {
    std::call_once(asking_qemu_, [this] {
      if (!was_running_at_begin() || was_seen_suspended_ || job_->may_have_suspended()) return;
      const pugi::xml_document xml = parse_xml(job_->xml());
      const std::string state = run_state_without_libvirtd(xml.first_child().child_value("name"));
      if ((state != "paused" && !has_heard_of_a_suspend()) || job_->may_have_suspended()) return;
      was_found_suspended_ = true;
      spdlog::info("a domain was suspended during its move, just before libvirtd failed");
    });
    throw;
  }
}

bool Attempt::check() {
  std::unique_lock lock(mutex_);
  const size_t heard = stops_ ? stops_->heard().size() : 0;
  lock.unlock();
  const Seen seen = look();
  lock.lock();
  if (seen.state.state == VIR_DOMAIN_RUNNING) heard_before_it_ran_ = heard;
  if (change_.empty() && is_watched_) change_ = describe_change(seen);
  const std::string change = change_;
  const bool is_sure = !may_stop_ || !saved_run_state_.empty();
  lock.unlock();
  if (change.empty()) {
    if (at_begin_.state != VIR_DOMAIN_RUNNING) return false;
    const bool is_suspended = is_paused_by_others(seen);
    if (is_sure && !was_seen_suspended_.exchange(is_suspended) && is_suspended) note_suspend();
    return !is_suspended;
  }
  cancel();
  throw Error(Error::kConflict, "{}", change);
}

// From allow_stop() on, the hold is the caller's to write.
void Attempt::note_suspend() {
  const std::lock_guard lock(mutex_);
  if (is_watched_ && !may_stop_) {
    hold_.begin_owing_a_suspend();
    has_noted_suspend_ = true;
  }
  spdlog::info("a domain has been suspended during its move");
}

std::string Attempt::describe_change(const Seen& seen) {
  const auto [state, reason] = seen.state;
  if (has_event(seen, "SHUTDOWN")) return "the guest shut down during its move";
  if (has_event(seen, "GUEST_PANICKED")) return "the guest panicked during its move";
  if (has_event(seen, "WATCHDOG", "pause")) return "the guest's watchdog fired during its move";
  if (has_event(seen, "DEVICE_DELETED")) return "a device was unplugged during its move";
  if (has_event(seen, "SUSPEND") || state == VIR_DOMAIN_PMSUSPENDED)
    return "the guest went to sleep during its move";
  if (state != VIR_DOMAIN_RUNNING && state != VIR_DOMAIN_PAUSED)
    return "the domain stopped during its move";
  if (saved_run_state_ == "guest-panicked" || saved_run_state_ == "shutdown")
    return "the guest stopped just before its move";
  if (state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_IOERROR)
    return "an error of its disk paused the guest during its move";
  if (at_begin_.state != VIR_DOMAIN_RUNNING) return "";

  if (!saved_run_state_.empty() && saved_run_state_ != "running" && saved_run_state_ != "paused")
    return fmt::format("the guest came to the state \"{}\" during its move", saved_run_state_);
  if (state == VIR_DOMAIN_PAUSED && !may_stop_ && has_passed_over_memory(seen)) {
    stopped_early_ = true;
    return "QEMU stopped the guest before it was asked to";
  }
  return "";
}

// The device state tells for sure, since it has the state in which QEMU found the guest.
bool Attempt::is_paused_by_others(const Seen& seen) const {
  if (seen.state.state != VIR_DOMAIN_PAUSED || job_->has_suspended()) return false;
  const std::lock_guard lock(mutex_);
  if (!saved_run_state_.empty()) return saved_run_state_ == "paused";
  return !stopped_early_ && !has_passed_over_memory(seen);
}

StateSaver::State Attempt::finish() {
  try {
    StateSaver::State state = saver_->finish();
    const std::lock_guard lock(mutex_);
    saved_run_state_ = state.run_state;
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

// Whether the domain's definition, or its user, wants it paused after what has happened.
bool Attempt::stays_stopped(const Seen& seen) const {
  const pugi::xml_document xml = parse_xml(job_->xml());
  if (has_event(seen, "GUEST_PANICKED")) return !!xml.select_node("domain[on_crash='preserve']");
  if (has_event(seen, "WATCHDOG", "pause"))
    return !!xml.select_node("domain/devices/watchdog[@action='pause']");
  return seen.state.reason == VIR_DOMAIN_PAUSED_MIGRATION && !has_event(seen, "SHUTDOWN") &&
         is_paused_by_others(seen);
}

bool Attempt::cancel() {
  const std::lock_guard ending(ending_);
  if (has_ended_) return stays_paused_;
  is_watched_ = false;
  const bool stays_paused = end_and_keep_pause();
  const std::lock_guard lock(mutex_);
  if (has_noted_suspend_ && !owes_a_suspend_)
    may_stop_ ? hold_.begin(/*was_running=*/false) : hold_.end();
  return stays_paused;
}

// libvirt resumes a domain that was running at Begin, whoever has paused it since.
bool Attempt::end_and_keep_pause() {
  if (!images_.put_back(/*is_saving=*/true) && can_stay_paused() && !images_.put_back())
    return has_ended_ = stays_paused_ = true;
  // If libvirtd fails, what the watch saw last is all that is known.
  const bool was_suspended = was_seen_suspended_ && !stopped_early_;
  std::optional<Seen> before;
  try {
    if (at_begin_.state == VIR_DOMAIN_RUNNING) before = look();
  } catch (const Error& error) {
    spdlog::warn("cancelling a domain's migration: {}", error.what());
  }
  end_job();
  has_ended_ = true;
  if (!before) return owes_a_suspend_ = stays_paused_ = was_suspended || was_found_suspended_;
  if (before->state.state != VIR_DOMAIN_PAUSED) return false;
  stays_paused_ = was_suspended;
  try {
    before->events = events_.look().events;  // those that explain the pause have all come by now
    stays_paused_ = stays_stopped(*before);
    if (stays_paused_) job_->suspend();
    if (has_event(*before, "GUEST_PANICKED")) finish_restart();
  } catch (const Error& error) {
    owes_a_suspend_ = stays_paused_;
    spdlog::warn("cancelling a domain's migration: {}", error.what());
  }
  return stays_paused_;
}

// libvirt has resumed the guest that panicked, and resets it only now. It then waits for QEMU to
// say that the guest runs again, and calls the domain crashed until it does.
void Attempt::finish_restart() {
  if (!parse_xml(job_->xml()).select_node("domain[on_crash='restart']")) return;
  const Time deadline = now() + kRestartsWithin;
  while (!has_event(events_.look(), "RESET", R"("guest":false)")) {
    if (now() > deadline) return;
    std::this_thread::sleep_for(kWatchInterval);
  }
  if (events_.look().state.state != VIR_DOMAIN_CRASHED) return;
  job_->suspend();
  job_->resume();
}

// QEMU and libvirt resume a guest whose stream fails, but not one whose stream has ended.
bool Attempt::can_stay_paused() {
  if (!saver_->stopped_since()) return false;
  saver_->release_qemu();
  return !saver_->is_performing_after(Connection::kTimeout) && saver_->has_performed();
}

void Attempt::end_job() {
  const auto if_it_can = [&](void (SourceJob::*end)()) {
    try {
      (*job_.*end)();
    } catch (const Error& error) {
      // The job ends with its connection, and the domain can then be resumed as any other.
      spdlog::warn("{}", error.what());
    }
  };
  saver_->interrupt();
  // QEMU may be stopping the guest, and waiting for a disk. An abort that comes just then can hang
  // it for good, and hides that the stop was its own. Left alone, it finds its stream broken.
  if (saver_->is_performing_after(kWatchInterval)) job_->await_qemu();
  // Perform waits for ever for the stop of a guest that QEMU had stopped without telling libvirt.
  if (saver_->is_performing_after(kPerformEndsWithin)) if_it_can(&SourceJob::abort);
  if (saver_->has_performed()) if_it_can(&SourceJob::cancel);
}

}  // namespace gangway::libvirt
