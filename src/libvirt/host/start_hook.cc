#include "libvirt/host/start_hook.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "libvirt/connection/status.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/spare_mark.h"

namespace gangway::libvirt {
namespace {

constexpr char kHook[] = "/etc/libvirt/hooks/qemu.d/gangway-move";
// A link to it, so that libvirtd also runs it before it reads its domains.
constexpr char kDaemonHook[] = "/etc/libvirt/hooks/daemon.d/gangway-move";

constexpr char kScript[] = R"(#!/bin/sh
# Written by gangwayd. It keeps libvirt from starting a domain whose move has not been settled,
# and from taking the disks away from a guest when the spare copy of its move ends.
[ "$0" != {1} ] || ln -sT {2} {3} 2>/dev/null
case $2 in prepare | stopped | release) ;; *) exit 0 ;; esac
while IFS='<>' read -r indent tag uuid rest && [ "$indent$tag" != "  uuid" ]; do :; done
{5}
[ "$2 $3" = "prepare begin" ] || exit 0
IFS='<>' read -r indent tag title rest
[ -f "{0}/$uuid" ] || [ "$tag $title" = "title {4}" ] || exit 0
printf 'Gangway may have moved %s to another host. Wait for gangwayd to find out, or see "gangway vm settle --help"\n' "$1" >&2
exit 1
)";

}  // namespace

void reload_libvirtd() {
  if (const std::optional<pid_t> libvirtd = find_libvirtd()) ::kill(*libvirtd, SIGHUP);
}

bool write_start_hook() {
  namespace fs = std::filesystem;
  const std::string script =
      fmt::format(kScript, kMoveFiles, kDaemonHook, kDefinitions, kDefinitionsInThisBoot,
                  kPlaceholderTitle, script_for_spare_marks());
  if (::access(kDaemonHook, X_OK) == 0 && read_file(kHook) == script) return false;
  spdlog::info("writing libvirt's hook {}", kHook);
  const Path directory = Path(kHook).parent_path(), of_daemon = Path(kDaemonHook).parent_path();
  fs::create_directories(directory);
  replace_file(kHook, script, 0755);
  fs::create_directory(of_daemon);
  fs::remove(kDaemonHook);
  fs::create_symlink(kHook, kDaemonHook);
  for (const Path& each : {of_daemon, directory / "..", directory / "../.."}) sync_directory(each);
  return true;
}

}  // namespace gangway::libvirt
