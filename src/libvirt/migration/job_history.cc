#include "libvirt/migration/job_history.h"

#include <algorithm>

namespace gangway::libvirt {

bool JobHistory::has(std::string_view event, std::string_view detail) const {
  return std::ranges::any_of(events, [&](const QemuEvents::Event& each) {
    return each.name == event && each.details.find(detail) != std::string::npos;
  });
}

std::string why_move_ends(const JobHistory& history) {
  const auto [state, reason] = history.state;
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
  // The saved state always says "running", so the destination could not tell any of these.
  if (run_state == "postmigrate" || run_state == "internal-error" ||
      (history.at_begin.state == VIR_DOMAIN_RUNNING && !run_state.empty() &&
       run_state != "running" && run_state != "paused")) {
    return fmt::format("the guest came to the state \"{}\" during its move", run_state);
  }
  return "";
}

bool is_left_to_libvirt(const JobHistory& history) {
  return history.has("SHUTDOWN") || history.has("GUEST_PANICKED") ||
         history.has("WATCHDOG", "pause");
}

bool was_stopped_again(const JobHistory& before, const JobHistory& after) {
  const auto resumes = [](const JobHistory& history) {
    return std::ranges::count(history.events, "RESUME", &QemuEvents::Event::name);
  };
  return after.state.state == VIR_DOMAIN_PAUSED && resumes(after) > resumes(before);
}

Repair next_repair(DomainState in_libvirt, std::string_view in_qemu, bool was_suspended) {
  using enum Repair;
  if (in_qemu == "suspended" && was_suspended) return kWake;
  if (in_libvirt.state == VIR_DOMAIN_PMSUSPENDED)
    return in_qemu == "paused" ? kContinueInQemu : kNone;
  if (in_qemu == "suspended") return kWake;
  if (in_libvirt.state != VIR_DOMAIN_PAUSED || in_libvirt.reason != VIR_DOMAIN_PAUSED_MIGRATION)
    return kNone;
  // libvirt waits for QEMU's RESUME. Its own resume would fail on a lease that it has already.
  return in_qemu == "running" ? kStopAndContinueInQemu : kResume;
}

}  // namespace gangway::libvirt
