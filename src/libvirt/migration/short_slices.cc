#include "libvirt/migration/short_slices.h"

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "base/scheduling.h"
#include "libvirt/connection/status.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kShortSlice = 500us;

// libvirtd's children are other guests, which must not inherit it. A slice of 0 is the default.
void set_slices(const guest::Process& process, Duration slice) {
  std::error_code gone;
  for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process.pid()), gone),
       end;
       each != end && process.is_alive(); each.increment(gone)) {
    const pid_t thread = std::atoi(each->path().filename().c_str());
    SchedulingAttributes manner;
    if (::syscall(SYS_sched_getattr, thread, &manner, sizeof manner, 0) != 0) continue;
    if (manner.policy != SCHED_NORMAL) continue;
    manner.flags = slice > 0s ? SCHED_FLAG_RESET_ON_FORK : 0;
    manner.turn_ns = slice / 1ns;
    ::syscall(SYS_sched_setattr, thread, &manner, 0);
  }
}

std::shared_ptr<void> shorten_slices(pid_t process) {
  static std::mutex mutex;
  static auto& holders = *new std::map<pid_t, int>;
  const std::optional<guest::Process> opened = guest::Process::open(process);
  if (!opened) return nullptr;
  const std::lock_guard lock(mutex);
  if (holders[process]++ == 0) set_slices(*opened, kShortSlice);
  return {nullptr, [opened](void*) {
            const std::lock_guard ending(mutex);
            if (--holders[opened->pid()] > 0) return;
            holders.erase(opened->pid());
            set_slices(*opened, 0s);
          }};
}

}  // namespace

ShortSlices::ShortSlices(pid_t qemu) : qemu_(shorten_slices(qemu)) {
  if (const std::optional<pid_t> libvirtd = find_libvirtd()) libvirtd_ = shorten_slices(*libvirtd);
}

}  // namespace gangway::libvirt
