#include "base/command.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/file.h"

namespace gangway {
namespace {

constexpr size_t kKeptBytes = 300;
constexpr int kLifeline = STDERR_FILENO + 1;
constexpr Duration kTimeToKill = 2s;
// The program replaces this shell, which leads a session and has told the watcher so.
constexpr char kAnnounce[] = R"(echo $$ >&3 && exec "$@" 3>&-)";
// The watcher kills that session if the lifeline closes before a second line has come. Linux kills
// only by process group, and a step under timeout(1) has its own. The pattern ends with more than a
// process's name can hold, since any user can choose such a name.
constexpr char kWatch[] = R"sh(trap '' HUP INT TERM
read -r session <&3 && [ -n "$session" ] && ! read -r line <&3 || exit
groups=-$session
for round in 1 2 3 4 5; do
  kill -s KILL -- $groups
  groups=$(cat /proc/[0-9]*/stat |
    LC_ALL=C sed -n "s/.*) [^Z] [0-9]* \([1-9][0-9]*\) $session [^)]\{64,\}\$/-\1/p")
  [ -n "$groups" ] || exit
done)sh";

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Returns an error number, as posix_spawn() does.
int start(pid_t& child, std::vector<std::string> command, std::vector<std::string> environment,
          const File& output, const File& lifeline) {
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.descriptor(), STDERR_FILENO);
  if (lifeline) posix_spawn_file_actions_adddup2(&actions, lifeline.descriptor(), kLifeline);
  posix_spawn_file_actions_addclosefrom_np(&actions, lifeline ? kLifeline + 1 : kLifeline);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(
      &attributes, (lifeline ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP) | POSIX_SPAWN_SETSIGDEF);
  const int code = posix_spawnp(&child, command.at(0).c_str(), &actions, &attributes,
                                pointers_to(command).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return code;
}

// Returns whether the process has exited by the deadline. It keeps the end of what it prints.
bool follow(const File& process, const File& output, Time deadline, std::string& printed) {
  std::array<pollfd, 2> events{{{process.descriptor(), POLLIN}, {output.descriptor(), POLLIN}}};
  while (now() < deadline) {
    if (::poll(events.data(), events.size(), static_cast<int>((deadline - now()) / 1ms) + 1) < 0) {
      continue;
    }
    if (events[1].revents != 0) {
      std::array<char, 64 * kKiB> buffer{};  // all that a pipe holds
      const ssize_t count = ::read(output.descriptor(), buffer.data(), buffer.size());
      if (count == 0) events[1].fd = -1;
      printed.append(buffer.data(), std::max<ssize_t>(count, 0));
      printed.erase(0, printed.size() - std::min(printed.size(), kKeptBytes));
    }
    if (events[0].revents != 0) return true;
  }
  return false;
}

int reap(pid_t child) {
  int status = -1;
  while (::waitpid(child, &status, 0) < 0 && errno == EINTR) continue;
  return status;
}

File open_process(pid_t child) {
  return File(static_cast<int>(::syscall(SYS_pidfd_open, child, 0)));
}

// A job that the program has left running would die of its next line if nobody read the pipe. The
// reader is a process, since the job may outlive this one.
void discard_later_output(const File& output) {
  pollfd state{output.descriptor(), 0};
  if (::poll(&state, 1, 0) == 1) return;  // it has no writer left
  const File nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  if (pid_t reader = 0; start(reader, {"/bin/sh", "-c", "exec cat <&3"}, {}, nowhere, output) == 0)
    std::thread(reap, reader).detach();
}

// Runs kWatch. When this object ends, or this process, it kills the program unless that is spared.
class Watcher {
 public:
  ~Watcher() {
    if (child_ == 0) return;
    lifeline_ = File();
    std::string nothing;
    follow(open_process(child_), File(), now() + kTimeToKill, nothing);
    std::thread(reap, child_).detach();
  }

  int watch() {  // as start()
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) return errno;
    its_end_ = File(ends[0]);
    lifeline_ = File(ends[1]);
    const File nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
    if (!nowhere) return errno;
    return start(child_, {"/bin/sh", "-c", kWatch, "gangway-hook-watcher"}, {}, nowhere, its_end_);
  }
  const File& lifeline() const { return lifeline_; }
  void spare() const {
    if (lifeline_) std::ignore = ::write(lifeline_.descriptor(), "\n", 1);
  }

 private:
  pid_t child_ = 0;
  File its_end_;  // so that no write raises SIGPIPE
  File lifeline_;
};

}  // namespace

CommandResult run_command(std::vector<std::string> command, std::vector<std::string> environment,
                          Duration timeout, IfWeDie if_we_die) {
  const auto failure = [](int code) {
    return CommandResult{.output = "it cannot be run: " + std::generic_category().message(code)};
  };
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return failure(errno);
  const File output(ends[0]);
  File written(ends[1]);
  std::optional<Watcher> watcher(std::in_place);
  if (if_we_die == IfWeDie::kKill) {
    if (const int code = watcher->watch()) return failure(code);
    command.insert(command.begin(), {"/bin/sh", "-c", kAnnounce, "gangway-hook"});
  }
  pid_t child = 0;
  const int code =
      start(child, std::move(command), std::move(environment), written, watcher->lifeline());
  if (code != 0) return failure(code);
  written = File();
  const File process = open_process(child);
  std::string printed;
  if (!follow(process, output, now() + timeout, printed)) {
    ::kill(-child, SIGKILL);
    watcher.reset();                    // while the id is still the program's
    std::thread(reap, child).detach();  // it may be stuck on a disk
    return {.output = "it did not end within " + format_duration(timeout)};
  }
  watcher->spare();  // what it has left running is meant to
  discard_later_output(output);
  const int status = reap(child);
  if (!WIFEXITED(status)) return {.output = "it was killed"};
  absl::StripAsciiWhitespace(&printed);
  printed.erase(0, printed.rfind('\n') + 1);
  const bool is_silent = printed.empty();
  if (is_silent) printed = fmt::format("it exited with status {}", WEXITSTATUS(status));
  return {WEXITSTATUS(status), printed, is_silent};
}

}  // namespace gangway
