#include "libvirt/qemu/first_run.h"

#include <sys/syscall.h>

#include <utility>

#include "guest/process/procfs.h"
#include "libvirt/connection/spare_threads.h"
#include "libvirt/qemu/throttle.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kLookInterval = 2ms;
// A paused processor wakes too, as when somebody asks for its registers. That can span two looks.
constexpr int kLooksWithRuns = 3;

// QEMU's first thread starts the devices, and may have a processor do a task for one meanwhile.
bool is_back_in_main_loop(const guest::Process& qemu) {
  return guest::procfs::read(qemu.pid(), "syscall")
      .value_or("")
      .starts_with(std::to_string(SYS_ppoll) + " ");
}

}  // namespace

FirstRun::FirstRun(const guest::Process& qemu) {
  start_on_spare_thread([qemu, wanted = std::weak_ptr(seen_at_)] {
    const std::vector<pid_t> threads = find_processor_threads(qemu);
    if (threads.empty()) return;
    const auto times_run = [&] { return guest::procfs::read(threads.front(), "schedstat"); };
    int runs = 0;
    for (auto before = times_run();; std::this_thread::sleep_for(kLookInterval)) {
      const std::shared_ptr<std::atomic<Time>> seen_at = wanted.lock();
      if (!seen_at) return;
      const auto times = times_run();
      runs += std::exchange(before, times) != times;
      if (runs >= kLooksWithRuns && is_back_in_main_loop(qemu)) return seen_at->store(now());
    }
  });
}

std::optional<Time> FirstRun::seen_at() const {
  const Time seen = *seen_at_;
  return seen != Time() ? std::optional(seen) : std::nullopt;
}

}  // namespace gangway::libvirt
