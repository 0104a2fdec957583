// The thread is stopped as it enters a system call of its own. One change of its registers turns
// that call into userfaultfd(), and makes it return to kDetour. The detour closes the descriptor,
// restores the registers, and goes back to the call that was interrupted. We copy the descriptor
// when the thread enters close(). So from every stop, the thread finds its way back without us.
#include "guest/process/remote_userfaultfd.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/userfaultfd.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::guest {
namespace {

constexpr Duration kLimit = 2s;
constexpr uint64_t kRedZone = 128;  // below the stack pointer, and in use
constexpr uint64_t kSyscallBytes = 2;

// It changes no flag. A system call destroys rcx anyway, and `ret` would upset a shadow stack.
constexpr std::array<uint8_t, 24> kDetour = {0x89, 0xc7,                 // mov %eax, %edi
                                             0xb8, 0x03, 0,    0,    0,  // mov $SYS_close, %eax
                                             0x0f, 0x05,                 // syscall
                                             0x58, 0x5f, 0x59,  // pop %rax; pop %rdi; pop %rcx
                                             0x48, 0x8d, 0xa4, 0x24, 0x80,
                                             0,    0,    0,  // lea kRedZone(%rsp), %rsp
                                             0xff, 0xe1};    // jmp *%rcx
constexpr uint64_t kAfterClose = 9;

// The vDSO is executable in every process, and ends with section headers and padding, which no
// program uses. The detour stays there, because the thread has yet to run it when we let go.
uint64_t find_room_for_detour(pid_t pid) {
  for (const auto& region : procfs::parse_maps(procfs::read(pid, "maps").value_or(""))) {
    if (region.name == "[vdso]") return region.end - kDetour.size();
  }
  throw Error(Error::kFailed, "process {} has no vDSO", pid);
}

// The main thread of a process, traced by the calling thread until that ends.
class Tracee {
 public:
  explicit Tracee(const Process& process) : pid_(process.pid()) {
    // Without this option, a stop that we do not live to end would kill the process with SIGTRAP.
    request(PTRACE_SEIZE, 0, PTRACE_O_TRACESYSGOOD);
    if (!process.is_alive()) throw Error(Error::kFailed, "the guest's process has ended");
    request(PTRACE_INTERRUPT, 0, 0);
    wait_for_stop();
  }
  Tracee(const Tracee&) = delete;
  Tracee& operator=(const Tracee&) = delete;
  ~Tracee() { ::syscall(SYS_ptrace, PTRACE_DETACH, pid_, 0, signal_); }

  // Lets the thread run until it enters a system call, and returns its registers.
  user_regs_struct run_to_call() {
    run_to(PTRACE_SYSCALL_INFO_ENTRY);
    user_regs_struct registers{};
    request(PTRACE_GETREGS, 0, reinterpret_cast<uintptr_t>(&registers));
    return registers;
  }

  // Lets the thread run until the call that it has entered returns.
  void finish_call() { run_to(PTRACE_SYSCALL_INFO_EXIT); }

  void set(const user_regs_struct& registers) const {
    request(PTRACE_SETREGS, 0, reinterpret_cast<uintptr_t>(&registers));
  }

  void write(uint64_t address, std::span<const std::byte> bytes) const {
    for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
      request(PTRACE_POKEDATA, address + at,
              load<uint64_t>(reinterpret_cast<const uint8_t*>(&bytes[at])));
    }
  }

 private:
  void run_to(uint8_t stop) {
    for (;;) {
      request(PTRACE_SYSCALL, 0, std::exchange(signal_, 0));
      wait_for_stop();
      __ptrace_syscall_info call{};
      request(PTRACE_GET_SYSCALL_INFO, sizeof call, reinterpret_cast<uintptr_t>(&call));
      if (call.op == stop && call.arch == AUDIT_ARCH_X86_64) return;
    }
  }

  void request(int what, uint64_t address, uint64_t data) const {
    if (::syscall(SYS_ptrace, what, pid_, address, data) < 0) {
      throw system_error(fmt::format("tracing process {}", pid_));
    }
  }

  // With WNOWAIT a signal stays with the thread, and is delivered even if we die.
  void wait_for_stop() {
    siginfo_t stop{};
    for (;; std::this_thread::sleep_for(10us)) {
      if (::waitid(P_PID, pid_, &stop, WSTOPPED | WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) {
        throw system_error(fmt::format("tracing process {}", pid_));
      }
      if (stop.si_pid != 0 || now() > deadline_) break;
    }
    const bool is_ours =
        stop.si_status == (SIGTRAP | 0x80) || stop.si_status == (SIGTRAP | PTRACE_EVENT_STOP << 8);
    if (stop.si_code == CLD_TRAPPED && stop.si_status < NSIG) signal_ = stop.si_status;
    if (stop.si_code != CLD_TRAPPED || (!is_ours && signal_ == 0) || now() > deadline_) {
      throw Error(Error::kFailed, "the main thread of process {} is stopped, busy or gone", pid_);
    }
  }

  const pid_t pid_;
  const Time deadline_ = now() + kLimit;
  int signal_ = 0;  // that the thread was about to get when it stopped
};

File inject(const Process& process) {
  const uint64_t detour = find_room_for_detour(process.pid());
  Tracee tracee(process);
  tracee.write(detour, std::as_bytes(std::span(kDetour)));

  user_regs_struct registers = tracee.run_to_call();
  const std::array<uint64_t, 3> popped = {registers.orig_rax, registers.rdi,
                                          registers.rip - kSyscallBytes};
  registers.rsp -= kRedZone + sizeof popped;
  tracee.write(registers.rsp, std::as_bytes(std::span(popped)));
  registers.orig_rax = SYS_userfaultfd;
  registers.rdi = O_CLOEXEC | UFFD_USER_MODE_ONLY;  // which needs no privilege
  registers.rip = detour;
  tracee.set(registers);

  // A signal's handler may make calls of its own first.
  while (registers.rip != detour + kAfterClose) registers = tracee.run_to_call();
  const auto theirs = static_cast<int>(registers.rdi);
  if (theirs < 0) errno = -theirs;
  const long ours = theirs < 0 ? -1 : ::syscall(SYS_pidfd_getfd, process.pidfd(), theirs, 0);
  if (ours < 0)
    throw system_error(fmt::format("making a userfaultfd in process {}", process.pid()));
  File faults(static_cast<int>(ours));
  // Until close() has returned, an inspection would take the descriptor for another program's.
  tracee.finish_call();
  return faults;
}

}  // namespace

// A thread that has not stopped cannot be let go, except by the end of the thread that traces it.
File make_userfaultfd_in(const Process& process) {
  return std::async(std::launch::async, inject, std::cref(process)).get();
}

}  // namespace gangway::guest
