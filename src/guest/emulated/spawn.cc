#include "guest/emulated/spawn.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstddef>
#include <sstream>

#include "base/error.h"

// What runs between clone and exec borrows the daemon's memory, so it may only make system calls.
// Not even through the C library's wrappers, which the sanitizers replace.
#define GANGWAY_BEFORE_EXEC __attribute__((no_sanitize("address", "thread", "undefined")))

// The C library's clone under the name that the sanitizers leave alone: they take it for a fork.
extern "C" int __clone(int (*)(void*), void*, int, void*, ...);  // NOLINT(bugprone-reserved-*)

namespace gangway::guest::emulated {
namespace {

constexpr size_t kStackSize = 64 * kKiB;
constexpr int kDescriptors = 4;

// All that the two clones need, prepared beforehand, and what they report back.
struct Plan {
  char** arguments;
  int record;
  int descriptors[kDescriptors];  // by the number that each is to have
  uint8_t* stack;

  pid_t pid = -1;
  int handle = -1;
  const char* failed_step = nullptr;
  int error = 0;
};

GANGWAY_BEFORE_EXEC int give_up(Plan& plan, const char* step) {
  plan.error = errno;
  plan.failed_step = step;
  return 127;
}

GANGWAY_BEFORE_EXEC int become_guest(void* argument) {
  Plan& plan = *static_cast<Plan*>(argument);
  char stat[1024];
  const long self = syscall(SYS_openat, AT_FDCWD, "/proc/self/stat", O_RDONLY | O_CLOEXEC);
  const long size = syscall(SYS_read, self, stat, sizeof stat);
  if (size <= 0 || syscall(SYS_write, plan.record, stat, size) != size) {
    return give_up(plan, "recording its process");
  }
  // Not setsid: Linux may schedule each session as a group, and then every guest would weigh as
  // much as all of the daemon's threads together, whatever their priority.
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_ioctl, syscall(SYS_openat, AT_FDCWD, "/dev/tty", O_RDWR | O_CLOEXEC), TIOCNOTTY);

  // By way of higher numbers, since one may stand where another has to go.
  long moved[kDescriptors];
  for (int i = 0; i < kDescriptors; ++i) {
    moved[i] = syscall(SYS_fcntl, plan.descriptors[i], F_DUPFD, kDescriptors);
  }
  for (int i = 0; i < kDescriptors; ++i) {
    if (syscall(SYS_dup2, moved[i], i) < 0) return give_up(plan, "passing descriptors");
  }
  if (syscall(SYS_close_range, kDescriptors, ~0U, 0) != 0) {
    return give_up(plan, "closing descriptors");
  }

  // Where Yama is on, a daemon that is not root could not otherwise reach its memory.
  syscall(SYS_prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY, 0, 0, 0);

  // No handler of the daemon's may run here, and no signal that it ignores stays ignored.
  static constexpr uint64_t kNothing[4] = {};  // as a kernel's sigaction, and as its signal set
  for (int signal = 1; signal < NSIG; ++signal) syscall(SYS_rt_sigaction, signal, kNothing, 0, 8);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, kNothing, 0, 8);
  syscall(SYS_execve, plan.arguments[0], plan.arguments, environ);
  return give_up(plan, "executing it");
}

// Exits as soon as its child runs the program, which leaves that an orphan.
GANGWAY_BEFORE_EXEC int become_parent(void* argument) {
  Plan& plan = *static_cast<Plan*>(argument);
  plan.pid = __clone(become_guest, plan.stack + kStackSize,
                     CLONE_VM | CLONE_VFORK | CLONE_PIDFD | SIGCHLD, &plan, &plan.handle);
  if (plan.pid < 0) return give_up(plan, "making its process");
  if (plan.failed_step != nullptr) syscall(SYS_wait4, plan.pid, 0, 0, 0);
  return 0;
}

std::string locate(const std::string& program) {
  if (program.find('/') != std::string::npos) return program;
  const char* search_path = std::getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin:/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const Path path = Path(directory) / program;
    if (::access(path.c_str(), X_OK) == 0) return path;
  }
  throw Error(Error::kNotFound, "{} is not in PATH; install it, or name it under [guests]",
              program);
}

}  // namespace

Process spawn(std::vector<std::string> command, const File& output, const File& socket,
              const Path& record) {
  const File file = File::open(record, O_WRONLY | O_CREAT | O_EXCL);
  lock_record(file, record);
  command[0] = locate(command[0]);
  std::vector<char*> arguments(command.size() + 1);
  for (size_t i = 0; i < command.size(); ++i) arguments[i] = command[i].data();
  const File nothing = File::open("/dev/null", O_RDONLY);
  const Buffer stacks(2 * kStackSize);
  Plan plan{arguments.data(),
            file.descriptor(),
            {nothing.descriptor(), output.descriptor(), output.descriptor(), socket.descriptor()},
            stacks.data()};

  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // It shares our descriptors, so that the pidfd which it gets is ours.
  const pid_t parent = __clone(become_parent, stacks.data() + 2 * kStackSize,
                               CLONE_VM | CLONE_VFORK | CLONE_FILES, &plan);
  if (parent < 0) give_up(plan, "making its process");
  if (parent > 0) ::waitpid(parent, nullptr, __WALL);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);

  File handle(plan.handle);
  if (plan.failed_step != nullptr) {
    errno = plan.error;
    throw system_error(fmt::format("starting {}: {}", command[0], plan.failed_step));
  }
  if (!handle) throw Error(Error::kFailed, "starting {}: interrupted", command[0]);
  ::flock(file.descriptor(), LOCK_UN);
  return {plan.pid, std::move(handle)};
}

}  // namespace gangway::guest::emulated
