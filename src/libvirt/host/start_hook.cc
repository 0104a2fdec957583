#include "libvirt/host/start_hook.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "base/absent.h"
#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/host/autostart_check.h"
#include "libvirt/migration/arrival_note.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/save_fifo.h"
#include "libvirt/migration/spare_mark.h"

namespace gangway::libvirt {
namespace {

constexpr char kHook[] = "/etc/libvirt/hooks/qemu.d/gangway-move";
// A link to it, so that libvirtd also runs it before it reads its domains.
constexpr char kDaemonHook[] = "/etc/libvirt/hooks/daemon.d/gangway-move";

// Each of libvirt's daemons names its process here when it runs the hook, as it starts or reloads.
// The name of its program follows.
constexpr char kReceipt[] = "/run/libvirt/gangway.hook-of-";
// While this file exists, no domain starts. It has the reason. A boot empties its directory.
constexpr char kStartBan[] = "/run/libvirt/gangway.no-starts";
// A UUID follows. The permit is a copy of that domain's move file, and so counts for no other move.
constexpr char kStartPermit[] = "/run/libvirt/gangway.may-start-";
constexpr std::array kDaemons{"libvirtd", "virtqemud"};
constexpr Duration kReloadTimeout = 10s;
constexpr Duration kBetweenReloads = 1s;

constexpr char kScript[] = R"sh(#!/bin/sh
# Written by gangwayd. It keeps libvirt from starting a domain whose move has not been settled,
# and from taking the disks away from a guest when the spare copy of its move ends. It also notes
# whether an arriving domain could have run before it ended. While a roll may switch this host
# off, it lets no domain start. As libvirtd starts, it frees any QEMU that a move holds still.
# After a boot, an autostart waits briefly for gangwayd to find out whether another host runs it.
# If nobody can tell, a domain on shared disks without locks waits. "virsh start" overrides that.
[ "$0" != {1} ] || ln -sT {2} {3} 2>/dev/null
[ "$0" != {1} ] || {{ cat /proc/$PPID/stat >{6}$$ && mv {6}$$ "{6}$(cat /proc/$PPID/comm)"; }}
{7}
{10}
case $2 in prepare | stopped | release) ;; *) exit 0 ;; esac
while IFS='<>' read -r indent tag uuid rest && [ "$indent$tag" != "  uuid" ]; do :; done
{8}
{5}
[ "$2 $3" = "prepare begin" ] || exit 0
[ ! -f {9} ] || {{ cat {9} >&2; exit 1; }}
IFS='<>' read -r indent tag title rest
is_fenced() {{ [ -f "{0}/$uuid" ] && ! cmp -s "{0}/$uuid" "{12}$uuid"; }}
is_fenced || {{
{11}
}}
is_fenced || [ "$tag $title" = "title {4}" ] || exit 0
printf 'Gangway may have moved %s to another host. Wait for gangwayd to find out, or see "gangway vm settle --help"\n' "$1" >&2
exit 1
)sh";

// libvirtd locks its pid file before it has a handler, and the signal would kill it then.
bool handles_sighup(pid_t pid) {
  constexpr std::string_view kCaught = "\nSigCgt:";
  const std::string status = guest::procfs::read(pid, "status").value_or("");
  const size_t at = status.find(kCaught);
  return at != std::string::npos &&
         (std::strtoull(&status[at + kCaught.size()], nullptr, 16) >> (SIGHUP - 1) & 1) != 0;
}

bool has_libvirtd_run_it() {
  return std::ranges::any_of(kDaemons, [](const std::string& daemon) {
    return guest::Process::find(kReceipt + daemon).has_value();
  });
}

}  // namespace

void write_start_hook() {
  namespace fs = std::filesystem;
  const std::string script = fmt::format(
      kScript, kMoveFiles, kDaemonHook, kDefinitions, kDefinitionsInThisBoot, kPlaceholderTitle,
      script_for_spare_marks(), kReceipt, script_for_left_mounts(), script_for_arrivals(),
      kStartBan, script_for_held_saves(), script_for_autostarts(), kStartPermit);
  if (::access(kDaemonHook, X_OK) == 0 && read_file(kHook) == script) return;
  spdlog::info("writing libvirt's hook {}", kHook);
  // libvirtd may have reloaded while the hook was gone.
  for (const std::string daemon : kDaemons) fs::remove(kReceipt + daemon);
  const Path directory = Path(kHook).parent_path(), of_daemon = Path(kDaemonHook).parent_path();
  fs::create_directories(directory);
  // libvirt runs every program in that directory. So a draft is none until it is whole.
  const Path draft = std::string(kHook) + ".new";
  fs::remove(draft);
  replace_file(draft, script);
  fs::permissions(draft, fs::perms{0755});
  fs::rename(draft, kHook);
  sync_directory(directory);
  fs::create_directory(of_daemon);
  fs::remove(kDaemonHook);
  fs::create_symlink(kHook, kDaemonHook);
  for (const Path& each : {of_daemon, directory / "..", directory / "../.."}) sync_directory(each);
}

void set_start_permit(const std::string& uuid, bool is_permitted) {
  if (!is_permitted) {
    std::filesystem::remove(kStartPermit + uuid);
  } else if (!has_start_permit(uuid)) {
    replace_unsynced_file(kStartPermit + uuid, read_file(Path(kMoveFiles) / uuid));
  }
}

bool has_start_permit(const std::string& uuid) {
  const std::optional<std::string> permit = read_or_absent(kStartPermit + uuid);
  return permit && permit == read_or_absent(Path(kMoveFiles) / uuid);
}

void set_start_ban(const std::string& reason) {
  if (reason.empty()) {
    std::filesystem::remove(kStartBan);
    return;
  }
  std::filesystem::create_directories(Path(kStartBan).parent_path());
  replace_unsynced_file(kStartBan, reason + "\n");
}

bool has_start_ban() { return ::access(kStartBan, F_OK) == 0; }

void reload_libvirtd() {
  const std::optional<pid_t> libvirtd = find_libvirtd();
  if (!libvirtd) return;
  const auto process = guest::Process::open(*libvirtd);  // its number may have passed to another
  if (process && find_libvirtd() == libvirtd && handles_sighup(*libvirtd))
    ::syscall(SYS_pidfd_send_signal, process->pidfd(), SIGHUP, nullptr, 0);
}

void put_start_hook_in_force(const std::function<void()>& call_libvirtd) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  write_start_hook();
  if (has_libvirtd_run_it()) return;
  reload_libvirtd();  // at once, since the call may wait
  try {
    call_libvirtd();
  } catch (const Error&) {
    if (find_libvirtd()) throw;
    return;  // the next one finds the hook as it starts
  }
  const Time deadline = now() + kReloadTimeout;
  for (Time again = now() + kBetweenReloads; !has_libvirtd_run_it();) {
    if (now() > deadline)
      throw Error(Error::kUnknown, "libvirtd has not run the hook {}; restart libvirtd", kHook);
    if (now() > again) {
      reload_libvirtd();
      again = now() + kBetweenReloads;
    }
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace gangway::libvirt
