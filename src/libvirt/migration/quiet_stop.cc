#include "libvirt/migration/quiet_stop.h"

#include <spdlog/spdlog.h>

#include "libvirt/connection/qemu_events.h"

namespace gangway::libvirt {

// No file can have this path. libvirtd logs it, so it says what it is for.
constexpr char kNowhere[] = "/dev/null/gangway-only-stops-the-guest-for-a-moment";

// libvirt stops a running guest for a dump, finds that it cannot open the file, and resumes the
// guest. That is one job, for whose end a `virsh suspend` waits. In a migration's job, or without
// one, that command would find the guest paused, succeed, and be undone.
std::optional<Duration> stop_quietly(const std::string& uri, const std::string& uuid,
                                     const Hold& hold) {
  Connection connection(uri);
  QemuEvents stops(connection, uuid, "^STOP$");
  // QEMU waited for its I/O when it stopped it.
  if (stops.look().state.state == VIR_DOMAIN_PAUSED) return Duration();
  hold.begin_quiet_stop();
  const auto [stop, said] =
      connection.call("stopping it for a moment", uuid, [uuid](virConnectPtr to) {
        const DomainHandle domain = get_domain(to, uuid);
        const Time began = now();
        virDomainCoreDump(domain.get(), kNowhere, 0);
        return std::pair<Duration, std::string>(now() - began, last_error().what());
      });
  const QemuEvents::Seen seen = stops.look();
  const auto [state, reason] = seen.state;
  const bool is_paused = state == VIR_DOMAIN_PAUSED;
  if (is_paused && (reason == VIR_DOMAIN_PAUSED_DUMP || reason == VIR_DOMAIN_PAUSED_UNKNOWN ||
                    reason > VIR_DOMAIN_PAUSED_POSTCOPY_FAILED)) {  // API_ERROR, from libvirt 9.2
    throw Error(Error::kFailed, "libvirt did not resume it after a quiet stop: {}", said);
  }
  hold.end();
  if (!seen.events.empty()) return stop;
  if (is_paused) return Duration();
  // Nothing waits for the I/O of a guest that goes to sleep.
  spdlog::warn("libvirt made no quiet stop: {}: uuid={}", said, uuid);
  return std::nullopt;
}

void renew_leases(const DomainHandle& domain) {
  if (state_of(domain.get()).state == VIR_DOMAIN_RUNNING)
    virDomainCoreDump(domain.get(), kNowhere, 0);
}

}  // namespace gangway::libvirt
