#include "libvirt/migration/resuming.h"

#include <thread>

#include "libvirt/connection/status.h"
#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {

// An error alone does not show that it still has not: QEMU may
// have died just after it began. So QEMU must also answer a later question, and still be paused as
// Finish left it.
std::string resume_or_tell_why_not(const DomainHandle& domain) {
  if (virDomainResume(domain.get()) == 0) return "";
  const Error error = last_error();
  virDomainBlockStatsStruct unused;
  const bool answers = virDomainBlockStats(domain.get(), "", &unused, sizeof unused) == 0;
  const auto [state, reason] = state_of(domain.get());
  if (answers && state != VIR_DOMAIN_PAUSED) return "";  // others were quicker
  if (answers && state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_USER)
    return fmt::format("resuming it: {}", error.what());
  throw Error(error);
}

// Resume comes first because it waits for any call that is still pausing the domain. It is repeated
// because the storage may need a moment to free the locks of a destination's copy that has ended.
void resume_if_paused(const DomainHandle& domain) {
  const Time deadline = now() + 2s;
  while (virDomainResume(domain.get()) != 0) {
    const Error error = last_error();
    if (state_of(domain.get()).state != VIR_DOMAIN_PAUSED) return;
    if (now() > deadline) throw Error(error);
    std::this_thread::sleep_for(20ms);
  }
}

// These are QEMU's own delays, with twice its rounds, so that they outlast a destination's.
void announce(const DomainHandle& domain) {
  ask_qemu(domain.get(), "announce-self",
           {{"initial", 50}, {"max", 550}, {"rounds", 10}, {"step", 100}});
}

// The anchor lets the guest run on when a source's daemon dies, and a user may then suspend it. A
// migration's pause has another reason, unless a later libvirtd has found the domain paused.
bool was_suspended_since(const DomainHandle& domain, std::filesystem::file_time_type held_at) {
  const auto [state, reason] = state_of(domain.get());
  std::error_code missing;
  const auto started_at =
      std::filesystem::last_write_time(Path(kStateDirectory) / "driver.pid", missing);
  return state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_USER && !missing &&
         started_at < held_at;
}

}  // namespace gangway::libvirt
