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

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Returns an error number, as posix_spawn() does.
int start(pid_t& child, std::vector<std::string> command, std::vector<std::string> environment,
          const File& output) {
  for (char** entry = environ; *entry != nullptr; ++entry) environment.emplace_back(*entry);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output.descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF);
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

}  // namespace

CommandResult run_command(std::vector<std::string> command, std::vector<std::string> environment,
                          Duration timeout) {
  const auto failure = [](int code) {
    return CommandResult{.output = "it cannot be run: " + std::generic_category().message(code)};
  };
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return failure(errno);
  const File output(ends[0]);
  pid_t child = 0;
  if (const int code = start(child, std::move(command), std::move(environment), File(ends[1]))) {
    return failure(code);
  }
  const File process(static_cast<int>(::syscall(SYS_pidfd_open, child, 0)));
  std::string printed;
  if (!follow(process, output, now() + timeout, printed)) {
    ::kill(-child, SIGKILL);
    std::thread(reap, child).detach();  // it may be stuck on a disk
    return {.output = "it did not end within " + format_duration(timeout)};
  }
  const int status = reap(child);
  if (!WIFEXITED(status)) return {.output = "it was killed"};
  absl::StripAsciiWhitespace(&printed);
  printed.erase(0, printed.rfind('\n') + 1);
  if (printed.empty()) printed = fmt::format("it exited with status {}", WEXITSTATUS(status));
  return {WEXITSTATUS(status), printed};
}

}  // namespace gangway
