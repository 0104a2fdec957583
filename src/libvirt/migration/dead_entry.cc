#include "libvirt/migration/dead_entry.h"

#include <spdlog/spdlog.h>

#include "libvirt/connection/status.h"
#include "libvirt/migration/phases.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenWarnings = 1min;

Path status_of(const std::string& name) { return Path(kStateDirectory) / (name + ".xml"); }

}  // namespace

// A live start has such a status too, for a moment. But the running libvirtd has written that.
bool is_dead_entry(const std::string& name) {
  const std::optional<fs::file_time_type> started = start_of_libvirtd();
  if (!started || !read_status(name).select_node("domstatus[@pid='0']")) return false;
  std::error_code gone;
  return fs::last_write_time(status_of(name), gone) < *started && !gone;
}

bool clear_if_dead_entry(virDomainPtr domain) {
  const std::string name = virDomainGetName(domain);
  if (!is_dead_entry(name)) return false;
  // Finish is the one call that a migration's job lets in.
  if (awaits_finish(name)) cancel_arrival(virDomainGetConnect(domain), name);
  if (!is_dead_entry(name)) {
    spdlog::info("removed libvirt's entry of an arrival that has no QEMU: guest={}", name);
    return true;
  }
  static std::atomic<Time> next_warning;
  if (now() < next_warning.load()) return false;
  next_warning = now() + kBetweenWarnings;
  spdlog::warn("libvirt lists a domain that has no QEMU; delete {}, and then restart libvirtd",
               status_of(name).string());
  return false;
}

}  // namespace gangway::libvirt
