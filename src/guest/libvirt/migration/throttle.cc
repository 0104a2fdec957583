#include "guest/libvirt/migration/throttle.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::guest::libvirt {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kLifetime = 2s;

// libvirt has QEMU name them "CPU 0/KVM", "CPU 0/TCG" or "ALL CPUs/TCG".
std::vector<pid_t> find_processor_threads(const Process& qemu) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", qemu.pid()), gone)) {
    const pid_t thread = std::stoi(entry.path().filename());
    const std::string name = procfs::read(thread, "comm").value_or("");
    if (name.ends_with("/KVM\n") || name.ends_with("/TCG\n")) threads.push_back(thread);
  }
  return threads;
}

// Traces threads while it lives. The thread that made it must destroy it.
class Trace {
 public:
  Trace(const Process& qemu, const std::vector<pid_t>& threads) {
    for (const pid_t thread : threads) {
      // Its id may have gone to another process, if the processor was unplugged or QEMU has ended.
      if (::tgkill(qemu.pid(), thread, 0) != 0 || !qemu.is_alive()) continue;
      if (::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) continue;
      ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
      held_.push_back(thread);
    }
  }
  Trace(const Trace&) = delete;
  ~Trace() {
    for (const pid_t thread : held_) {
      const int status = wait_for(thread);
      if (!WIFSTOPPED(status)) continue;
      // It may have stopped to receive a signal, which it must still get.
      const long signal = status >> 16 == 0 ? WSTOPSIG(status) : 0;
      // If it has been killed meanwhile, its process cannot end until it has been waited for.
      if (::ptrace(PTRACE_DETACH, thread, nullptr, signal) != 0) wait_for(thread);
    }
  }

  bool empty() const { return held_.empty(); }

 private:
  static int wait_for(pid_t thread) {
    int status = 0;
    while (::waitpid(thread, &status, __WALL) < 0 && errno == EINTR) continue;
    return status;
  }

  std::vector<pid_t> held_;
};

}  // namespace

Throttle::~Throttle() { set(0); }

void Throttle::set(double share) {
  const std::lock_guard one_at_a_time(setting_);
  {
    const std::lock_guard lock(mutex_);
    share_ = share;
    expires_ = now() + kLifetime;
    if (share > 0 && is_running_) return;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
  if (share == 0) return;

  std::vector<pid_t> threads = find_processor_threads(qemu_);
  if (Trace(qemu_, threads).empty()) {
    throw Error(Error::kFailed, "it cannot be throttled: ptrace holds none of its {} processors",
                threads.size());
  }
  is_running_ = true;
  thread_ = std::thread([this, threads = std::move(threads)] { run(threads); });
}

void Throttle::run(const std::vector<pid_t>& threads) {
  std::unique_lock lock(mutex_);
  const auto wait = [&](double share) {
    changed_.wait_for(lock, kPeriod * share, [&] { return share_ == 0; });
  };
  while (share_ > 0 && now() < expires_) {
    {
      const Trace hold(qemu_, threads);
      wait(share_);
    }
    wait(1 - share_);
  }
  is_running_ = false;
}

}  // namespace gangway::guest::libvirt
