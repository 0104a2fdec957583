#include "guest/libvirt/guard.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/error.h"
#include "guest/libvirt/hold.h"

namespace gangway::guest::libvirt {
namespace {

constexpr char kGuardFile[] = "/etc/libvirt/hooks/qemu.d/gangway";
constexpr char kSpareFile[] = "/etc/libvirt/hooks/qemu.d/gangway-spare";
constexpr char kDriverLock[] = "/run/libvirt/qemu/driver.pid";

// libvirt also says "stopped" after a start that has failed or been refused, and of a spare copy
// that Gangway ends: see Hold::note_end_of_spare(). Neither is a stop of the guest. A guest may run
// without a permit, if its daemon died in a hold or run_dir has been emptied. For the end of an
// arriving copy, see DomainNotes::was_resumable(). Once that has ended, the next start is no
// move's. Its last XML is kept for its definition, since its disks may have moved.
constexpr char kGuardScript[] = R"(#!/bin/sh
# Written by gangwayd. It keeps libvirt from starting a domain that may be running on another host.
# It also notes that a domain has stopped or left, so that Gangway does not start it after a reboot,
# and that one runs which gangwayd has yet to see, so that Gangway does.
case "$2 $3" in "prepare begin" | "started begin" | "stopped end") ;; *) exit 0 ;; esac
xml=$(cat)
uuid=$(printf '%s\n' "$xml" | sed -n 's|^  <uuid>\(.*\)</uuid>$|\1|p' | head -n 1)
note='{0}'/"$uuid" permit='{1}'/"$uuid"
spare='{3}'/"$uuid.spare" last='{3}'/"$uuid.last" status="/run/libvirt/qemu/$1.xml"
[ -n "$uuid" ] || exit 0
case "$2" in
prepare)
    [ -e "$note" ] && [ -e "$permit" ] && touch "$permit.starting"
{2} ;;
started)
    rm -f "$permit.starting" "$permit.migrated" "$spare" "$last" '{3}'/"$uuid.left"
    {{ [ -e "$permit.arrival" ] && [ ! -e "$permit.ended" ]; }} ||
        {{ touch "$note.runs" && sync "$note.runs" '{0}'; }}
    [ -e "$note.stopped" ] && rm -f "$note.stopped" && sync '{0}' ;;
stopped)
    [ -e "$permit.arrival" ] && touch "$permit.ended" &&
        grep -qs "^  <job .* phase='confirm3'" "$status" && touch "$permit.migrated"
    [ -e '{3}'/"$uuid.finish" ] && [ ! -e "$spare" ] &&
        grep -qs "^  <job .* phase='confirm3'" "$status" && touch '{3}'/"$uuid.left"
    [ -e "$permit.finishing" ] && [ ! -e "$last" ] && mkdir -p -m 700 '{3}' &&
        printf '%s\n' "$xml" >"$last.new" && mv "$last.new" "$last"
    if [ -e "$permit.finishing" ]; then
        if grep -qs "^<domstatus .*reason='migration'" "$status" && ! grep -qs "async='migration out'" "$status"
        then cp "$permit.arrival" "$permit.unfinished"
        else cp "$permit.arrival" "$permit.resumable"
        fi
    fi
    if [ -e "$permit" ] || {{ [ -e "$note" ] && [ ! -e "$spare" ] && grep -qs "^<domstatus .* pid='[1-9]" "$status"; }}
    then
        [ -e "$note" ] && [ ! -e "$permit.starting" ] && touch "$note.stopped" && sync "$note.stopped" '{0}'
        grep -qs "^  <job .* phase='confirm3'" "$status" && touch "$permit.migrated"
    fi
    [ -e "$note.runs" ] && rm -f "$note.runs" && sync '{0}'
    rm -f "$permit.starting" "$spare" ;;
esac
exit 0
)";

constexpr char kSpareScript[] = R"(#!/bin/sh
# Written by gangwayd, and put among libvirt's hooks by each boot. It refuses the same starts as the
# hook "gangway", which may have been overwritten.
[ "$2 $3" = "prepare begin" ] || exit 0
uuid=$(sed -n 's|^  <uuid>\(.*\)</uuid>$|\1|p' | head -n 1)
note='{0}'/"$uuid" permit='{1}'/"$uuid"
[ -n "$uuid" ] || exit 0
{2}
)";

// The part of both scripts that refuses a start.
constexpr char kRefusal[] = R"(    [ -e "$permit" ] && exit 0
    found=
    for file in "$note" '{}'/"$uuid"; do [ -e "$file" ] && found="$found $file"; done
    [ -e "$note.asked" ] && [ ! -e "$permit.asked" ] && found="$found $note.asked"
    [ -n "$found" ] || exit 0
    echo "Gangway may have moved $1, or started it on another host. Wait for gangwayd to find out, or remove$found" >&2
    exit 1)";

void keep_script(const Path& file, const std::string& script) {
  if (!std::filesystem::exists(file) || read_file(file) != script) replace_file(file, script, 0755);
}

// Each boot copies the first of these to the second: see packaging/gangway.tmpfiles.
void keep_spare_hook(const std::string& script) {
  try {
    if (std::filesystem::exists(kSpareFile)) keep_script(kSpareFile, script);
    if (std::filesystem::exists(kSpareGuardsDir))
      keep_script(Path(kSpareGuardsDir) / "hook.sh", script);
  } catch (const std::exception& error) {
    static std::once_flag once;
    std::call_once(once, [&] { spdlog::warn("writing libvirt's spare hook: {}", error.what()); });
  }
}

}  // namespace

// libvirtd holds a lock on this file, whose content may be left from one that has died.
void reload_libvirtd() {
  const int file = ::open(kDriverLock, O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const bool is_held = ::fcntl(file, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  ::close(file);
  if (is_held && lock.l_pid > 0) ::kill(lock.l_pid, SIGHUP);
}

bool write_guard(const Path& guarded, const Path& permitted) {
  if ((guarded.string() + permitted.string()).find_first_of("'\"$`\\") != std::string::npos) {
    throw Error(Error::kInvalid, "a shell script cannot quote data_dir or run_dir");
  }
  const std::string refusal = fmt::format(kRefusal, kSpareGuardsDir);
  keep_spare_hook(fmt::format(kSpareScript, guarded.string(), permitted.string(), refusal));
  const std::string script =
      fmt::format(kGuardScript, guarded.string(), permitted.string(), refusal, kBesideLibvirt);
  // Each boot puts this copy in place of a hook that has gone, before libvirtd starts: see
  // packaging/gangway.tmpfiles.
  if (std::filesystem::exists(guarded)) keep_script(guarded / "hook.sh", script);
  if (::access(kGuardFile, X_OK) == 0 && read_file(kGuardFile) == script) return false;
  spdlog::info("writing libvirt's hook {}", kGuardFile);
  const Path directory = Path(kGuardFile).parent_path();
  std::filesystem::create_directories(directory);
  replace_file(kGuardFile, script, 0755);
  sync_directory(directory.parent_path());
  sync_directory(directory.parent_path().parent_path());
  return true;
}

}  // namespace gangway::guest::libvirt
