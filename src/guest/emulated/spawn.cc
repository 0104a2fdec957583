#include "guest/emulated/spawn.h"

#include <fcntl.h>
#include <pwd.h>
#include <sched.h>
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

namespace gangway::guest {
namespace {

constexpr size_t kStackSize = 64 * kKiB;
constexpr size_t kMaxDescriptors = 16;

// All that the two clones need, prepared beforehand, and what they report back.
struct Plan {
  char** arguments;
  char** environment;
  int record;
  int descriptors[kMaxDescriptors];  // by the number that each is to have
  int descriptor_count;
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
  long moved[kMaxDescriptors];
  for (int i = 0; i < plan.descriptor_count; ++i) {
    moved[i] = syscall(SYS_fcntl, plan.descriptors[i], F_DUPFD, plan.descriptor_count);
  }
  for (int i = 0; i < plan.descriptor_count; ++i) {
    if (syscall(SYS_dup2, moved[i], i) < 0) return give_up(plan, "passing descriptors");
  }
  if (syscall(SYS_close_range, plan.descriptor_count, ~0U, 0) != 0) {
    return give_up(plan, "closing descriptors");
  }

  if (syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) {
    return give_up(plan, "dropping privileges");
  }
  // Where Yama is on, a daemon that is not root could not otherwise reach its memory.
  syscall(SYS_prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY, 0, 0, 0);

  // No handler of the daemon's may run here, and no signal that it ignores stays ignored.
  static constexpr uint64_t kNothing[4] = {};  // as a kernel's sigaction, and as its signal set
  for (int signal = 1; signal < NSIG; ++signal) syscall(SYS_rt_sigaction, signal, kNothing, 0, 8);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, kNothing, 0, 8);
  syscall(SYS_execve, plan.arguments[0], plan.arguments, plan.environment);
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

// Changing user while sharing our memory would expose it, so util-linux does that after the exec.
std::vector<std::string> as_user(const std::string& user) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> strings{};
  ::getpwnam_r(user.c_str(), &entry, strings.data(), strings.size(), &found);
  if (found == nullptr) throw Error(Error::kInvalid, "guests.user: there is no user {}", user);
  return {locate("setpriv"),
          fmt::format("--reuid={}", entry.pw_uid),
          fmt::format("--regid={}", entry.pw_gid),
          "--init-groups",
          "--inh-caps=-all",
          "--"};
}

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (size_t i = 0; i < strings.size(); ++i) pointers[i] = strings[i].data();
  return pointers;
}

}  // namespace

Spawned spawn(const Launch& launch, const File& record) {
  std::vector<std::string> command;
  if (!launch.user.empty()) command = as_user(launch.user);
  command.push_back(locate(launch.command.at(0)));
  command.insert(command.end(), launch.command.begin() + 1, launch.command.end());
  std::vector<std::string> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }

  std::vector<char*> arguments = pointers_to(command);
  std::vector<char*> variables = pointers_to(environment);
  const File nothing = File::open("/dev/null", O_RDONLY);
  const Buffer stacks(2 * kStackSize);
  Plan plan{arguments.data(),
            variables.data(),
            record.descriptor(),
            {nothing.descriptor(), launch.output, launch.output},
            3,
            stacks.data()};
  GANGWAY_CHECK(3 + launch.descriptors.size() <= kMaxDescriptors);
  for (const int each : launch.descriptors) plan.descriptors[plan.descriptor_count++] = each;

  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // It shares our descriptors, so that the pidfd which it gets is ours.
  const pid_t parent = __clone(become_parent, stacks.data() + 2 * kStackSize,
                               CLONE_VM | CLONE_VFORK | CLONE_FILES, &plan);
  if (parent < 0) give_up(plan, "making its process");
  if (parent > 0) ::waitpid(parent, nullptr, __WALL);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);

  Spawned spawned{plan.pid, File(plan.handle)};
  if (plan.failed_step != nullptr) {
    errno = plan.error;
    throw system_error(fmt::format("starting {}: {}", launch.command[0], plan.failed_step));
  }
  if (!spawned.handle) throw Error(Error::kFailed, "starting {}: interrupted", launch.command[0]);
  return spawned;
}

}  // namespace gangway::guest
