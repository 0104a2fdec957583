#include "libvirt/qemu/throttle.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/error.h"
#include "base/pool.h"
#include "guest/process/procfs.h"

// The sanitizers take every clone() for a fork(), and do not know its other name.
extern "C" int clone_unseen(int (*)(void*), void*, int, void*, ...) __asm__("__clone");

namespace gangway::libvirt {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kLongestRelease = 1s;
constexpr size_t kStackBytes = 256 * kKiB;

timespec as_timespec(std::chrono::nanoseconds time) { return {time / 1s, (time % 1s).count()}; }

std::chrono::nanoseconds since_boot() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

// A number that one process waits for the other to change.
struct Signal {
  void set(uint32_t next) {
    value = next;
    ::syscall(SYS_futex, &value, FUTEX_WAKE, INT_MAX);
  }
  void wait_while(uint32_t old, std::chrono::nanoseconds limit) {
    const timespec timeout = as_timespec(limit);
    ::syscall(SYS_futex, &value, FUTEX_WAIT, old, &timeout);
  }

  std::atomic<uint32_t> value = 0;
};

}  // namespace

// libvirt has QEMU name them "CPU 0/KVM", "CPU 0/TCG" or "ALL CPUs/TCG".
std::vector<pid_t> find_processor_threads(const guest::Process& qemu) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", qemu.pid()), gone)) {
    const pid_t thread = std::stoi(entry.path().filename());
    const std::string name = guest::procfs::read(thread, "comm").value_or("");
    if (name.ends_with("/KVM\n") || name.ends_with("/TCG\n")) threads.push_back(thread);
  }
  return threads;
}

// The child shares this daemon's memory, since a copy of that would be costly. It is no thread that
// the C library knows of, so it allocates nothing, and makes its system calls directly.
struct Throttle::Tracer {
  enum Stage : uint32_t { kStarting, kHolding, kEnded };

  Tracer(const guest::Process& qemu, std::vector<pid_t> threads)
      : qemu(qemu), threads(std::move(threads)), held(this->threads.size()) {}

  void renew(double next, Time until) {
    share = next;
    expires = until.time_since_epoch();
  }
  void run_child();  // and waits for its end
  static int main(void* self);
  size_t hold();
  void release(size_t count);

  const guest::Process qemu;
  const pid_t daemon = ::getpid();
  const std::vector<pid_t> threads;
  std::vector<pid_t> held;
  std::atomic<double> share = 0;
  std::atomic<std::chrono::nanoseconds> expires{};  // as since_boot()
  std::atomic<bool> has_held = false;
  Signal must_end;
  Signal stage;
};

void Throttle::Tracer::run_child() {
  favour_the_loop();  // the child must win a core in each period, from the guest itself
  sigset_t all;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, nullptr);
  std::vector<char> stack(kStackBytes);
  const pid_t child = clone_unseen(main, stack.data() + stack.size(), CLONE_VM | CLONE_FILES, this);
  while (child > 0 && ::syscall(SYS_wait4, child, nullptr, __WALL, nullptr) < 0 && errno == EINTR)
    continue;
  stage.set(kEnded);
}

int Throttle::Tracer::main(void* argument) {
  Tracer& self = *static_cast<Tracer*>(argument);
  sigevent kill{};
  kill.sigev_notify = SIGEV_SIGNAL;
  kill.sigev_signo = SIGKILL;
  int timer = 0;
  if (::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != self.daemon ||
      ::syscall(SYS_timer_create, CLOCK_MONOTONIC, &kill, &timer) != 0) {
    return 1;
  }
  // QEMU is in another group of the scheduler, in which no niceness counts. On a busy host it would
  // keep its core for milliseconds after each release. Where this is refused, it still does.
  const sched_param lowest{.sched_priority = 1};
  ::syscall(SYS_sched_setscheduler, 0, SCHED_FIFO, &lowest);
  ::syscall(SYS_prctl, PR_SET_NAME, "throttle");
  while (self.must_end.value == 0) {
    const itimerspec end{.it_value = as_timespec(self.expires)};
    if (::syscall(SYS_timer_settime, timer, TIMER_ABSTIME, &end, nullptr) != 0) return 1;
    const double share = self.share;
    const auto hold_for = std::chrono::duration_cast<Duration>(kPeriod * share);
    const auto held_at = since_boot();
    const size_t count = self.hold();
    if (count == 0) return 1;
    if (!self.has_held.exchange(true)) self.stage.set(kHolding);
    self.must_end.wait_while(0, hold_for);
    self.release(count);
    // A hold that has lasted longer than it should is made up for.
    const double held = to_seconds(since_boot() - held_at);
    self.must_end.wait_while(
        0, from_seconds(std::min(held * (1 - share) / share, to_seconds(kLongestRelease))));
  }
  return 0;
}

size_t Throttle::Tracer::hold() {
  size_t count = 0;
  for (const pid_t thread : threads) {
    // Its id may have gone to another process, if the processor was unplugged or QEMU has ended.
    if (::syscall(SYS_tgkill, qemu.pid(), thread, 0) != 0 ||
        ::syscall(SYS_pidfd_send_signal, qemu.pidfd(), 0, nullptr, 0) != 0 ||
        ::syscall(SYS_ptrace, PTRACE_SEIZE, thread, nullptr, nullptr) != 0) {
      continue;
    }
    ::syscall(SYS_ptrace, PTRACE_INTERRUPT, thread, nullptr, nullptr);
    held[count++] = thread;
  }
  return count;
}

// A thread may have stopped to receive a signal, which it must still get. With WNOWAIT it does so
// even if this process is killed just then.
void Throttle::Tracer::release(size_t count) {
  for (const pid_t thread : std::span(held).first(count)) {
    siginfo_t stop{};
    ::syscall(SYS_waitid, P_PID, thread, &stop, WEXITED | WSTOPPED | WNOWAIT | __WALL, nullptr);
    const long signal = stop.si_status >> 8 == 0 ? stop.si_status : 0;
    if (stop.si_code == CLD_TRAPPED &&
        ::syscall(SYS_ptrace, PTRACE_DETACH, thread, nullptr, signal) == 0) {
      continue;
    }
    // It has been killed, and its process cannot end until it has been waited for.
    ::syscall(SYS_wait4, thread, nullptr, __WALL, nullptr);
  }
}

Throttle::Throttle(guest::Process qemu) : qemu_(std::move(qemu)) {}
Throttle::~Throttle() { set(0); }

void Throttle::set(double share, Time until) {
  const std::lock_guard lock(mutex_);
  if (tracer_ && share > 0 && tracer_->stage.value == Tracer::kHolding)
    return tracer_->renew(share, until);
  if (tracer_) {
    tracer_->must_end.set(1);
    parent_.join();
    tracer_.reset();
  }
  if (share == 0) return;

  auto tracer = std::make_unique<Tracer>(qemu_, find_processor_threads(qemu_));
  tracer->renew(share, until);
  parent_ = std::thread(&Tracer::run_child, tracer.get());
  tracer_ = std::move(tracer);
  while (tracer_->stage.value == Tracer::kStarting)
    tracer_->stage.wait_while(Tracer::kStarting, kLongestRelease);
  // A child that was too slow to start is tried again at the next call.
  if (!tracer_->has_held && since_boot() < tracer_->expires.load()) {
    throw Error(Error::kFailed, "it cannot be throttled: ptrace holds none of its {} processors",
                tracer_->threads.size());
  }
}

}  // namespace gangway::libvirt
