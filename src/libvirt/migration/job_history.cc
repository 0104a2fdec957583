#include "libvirt/migration/job_history.h"

#include <algorithm>

namespace gangway::libvirt {
namespace {

using Event = QemuEvents::Event;

bool is(const Event& event, std::string_view name, std::string_view detail = "") {
  return event.name == name && event.details.find(detail) != std::string::npos;
}

// Who has made the stop that the guest is in, or was in when the migration ended.
enum class Stopper {
  kNobody,
  kOwner,
  kQemu,
  kOwnerOrQemu,  // the next event tells
  kFault,        // a disk's error, a watchdog, a panic or a shutdown
};

// QEMU keeps its main lock from its own stop until it announces `pre-switchover`. So no other event
// of the migration comes in between.
Stopper find_stopper(const JobHistory& history) {
  using enum Stopper;
  Stopper stopper = history.at_begin.state == VIR_DOMAIN_PAUSED ? kOwner : kNobody;
  bool had_fault = false, has_passed = false, has_ended = false, qemu_had_cause = false;
  for (const Event& event : history.events) {
    if (is(event, "STOP") && stopper == kNobody) {
      stopper = had_fault ? kFault : history.qemu_may_stop_it && !has_ended ? kOwnerOrQemu : kOwner;
      qemu_had_cause = has_passed || event.at >= history.pause_asked_at.value_or(Time::max());
    } else if (is(event, "RESUME")) {
      if (!has_ended || stopper == kQemu) stopper = kNobody;  // or else libvirt ends its job
    } else if (is(event, "MIGRATION", "pre-switchover")) {
      if (stopper == kOwnerOrQemu) stopper = kQemu;
    } else if (is(event, "MIGRATION") || is(event, "MIGRATION_PASS")) {
      if (stopper == kOwnerOrQemu) stopper = kOwner;
      has_passed |= is(event, "MIGRATION_PASS") && !is(event, "MIGRATION_PASS", ":1}");
      has_ended |= is(event, "MIGRATION", "failed") || is(event, "MIGRATION", "cancelled") ||
                   is(event, "MIGRATION", "completed");
    } else {
      had_fault |= is(event, "SHUTDOWN") || is(event, "GUEST_PANICKED") ||
                   is(event, "WATCHDOG", "pause") || is(event, "BLOCK_IO_ERROR", R"("stop")");
    }
  }
  return stopper == kOwnerOrQemu && !qemu_had_cause ? kOwner : stopper;
}

bool should_be_paused(const JobHistory& history, Stopper stopper) {
  if (history.has("GUEST_PANICKED")) return history.preserves_a_crash;
  if (history.has("WATCHDOG", "pause")) return history.watchdog_pauses;
  if (history.has("SHUTDOWN") || history.has("SUSPEND") || history.gangway_stopped_it) return false;
  // libvirt has one reason for its own resume at the end of a job. Any other was meant.
  if (history.state && history.state->state == VIR_DOMAIN_RUNNING &&
      history.state->reason != VIR_DOMAIN_RUNNING_MIGRATION_CANCELED) {
    return false;
  }
  if (history.run_state == "running") return false;
  return stopper == Stopper::kOwner || history.run_state == "paused";
}

std::string describe_change(const JobHistory& history) {
  const auto [state, reason] = history.state.value_or(history.at_begin);
  const std::string& run_state = history.run_state;
  if (history.has("SHUTDOWN")) return "the guest shut down during its move";
  if (history.has("GUEST_PANICKED")) return "the guest panicked during its move";
  if (history.has("WATCHDOG", "pause")) return "the guest's watchdog fired during its move";
  if (history.has("DEVICE_DELETED")) return "a device was unplugged during its move";
  if (history.has("SUSPEND") || state == VIR_DOMAIN_PMSUSPENDED ||
      history.at_begin.state == VIR_DOMAIN_PMSUSPENDED || run_state == "suspended") {
    return "the guest went to sleep during its move";
  }
  for (const int each : {history.at_begin.state, state}) {
    if (each != VIR_DOMAIN_RUNNING && each != VIR_DOMAIN_PAUSED)
      return "the domain stopped during its move";
  }
  if (run_state == "guest-panicked" || run_state == "shutdown")
    return "the guest stopped just before its move";
  if (state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_IOERROR)
    return "an error of its disk paused the guest during its move";
  if (history.at_begin.state == VIR_DOMAIN_RUNNING && !run_state.empty() &&
      run_state != "running" && run_state != "paused") {
    return fmt::format("the guest came to the state \"{}\" during its move", run_state);
  }
  return "";
}

}  // namespace

bool JobHistory::has(std::string_view event, std::string_view detail) const {
  return std::ranges::any_of(events, [&](const Event& each) { return is(each, event, detail); });
}

Verdict judge(const JobHistory& history) {
  const Stopper stopper = find_stopper(history);
  Verdict verdict{
      .should_be_paused = should_be_paused(history, stopper),
      .stopped_early = !history.pause_asked_at && history.at_begin.state == VIR_DOMAIN_RUNNING &&
                       history.has("MIGRATION", "pre-switchover"),
      .has_failed = history.has("MIGRATION", "failed") || history.has("MIGRATION", "cancelled"),
      .change = describe_change(history)};
  if (verdict.change.empty() && verdict.stopped_early)
    verdict.change = "QEMU stopped the guest before it was asked to";
  return verdict;
}

Repair next_repair(DomainState in_libvirt, std::string_view in_qemu) {
  using enum Repair;
  if (in_qemu == "finish-migrate") return kWait;
  if (in_libvirt.state == VIR_DOMAIN_PMSUSPENDED)
    return in_qemu == "paused" ? kContinueInQemu : kNone;
  if (in_qemu == "suspended") return kWake;
  if (in_libvirt.state != VIR_DOMAIN_PAUSED || in_libvirt.reason != VIR_DOMAIN_PAUSED_MIGRATION)
    return kNone;
  return in_qemu == "running" ? kStopInQemu : kResume;  // libvirt waits for QEMU's RESUME
}

}  // namespace gangway::libvirt
