#include "cli/shell.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/error.h"

namespace gangway::cli {
namespace {

constexpr int kCannotRun = 127;  // these two are a shell's own statuses
constexpr int kKilledBy = 128;

// Runs the command, and exits with its status. The kernel makes each orphan of the command a child
// of this process, whatever it closes and whichever session it joins. So once wait() finds no
// child, all have ended. It follows a fork(), and so makes only system calls.
[[noreturn]] void reap(const char* command, std::string_view notice, unsigned patience_seconds) {
  closefrom(STDERR_FILENO + 1);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t shell = prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 ? _Fork() : -1;
  if (shell == 0) {
    for (const int number : {SIGINT, SIGPIPE}) std::signal(number, SIG_DFL);
    execl("/bin/sh", "/bin/sh", "-c", command, nullptr);
  }
  if (shell <= 0) _exit(kCannotRun);
  int status = 0;
  while (wait(&status) != shell) continue;
  if (patience_seconds > 0) {
    pid_t ended = 0;
    while ((ended = waitpid(-1, nullptr, WNOHANG)) > 0) continue;
    alarm(patience_seconds);
    if (ended == 0) std::ignore = write(STDERR_FILENO, notice.data(), notice.size());
    while (wait(nullptr) > 0 || errno == EINTR) continue;
  }
  _exit(WIFSIGNALED(status) ? kKilledBy + WTERMSIG(status) : WEXITSTATUS(status));
}

}  // namespace

Shell::Shell(const std::string& command, const std::string& rack, bool to_stderr,
             std::optional<Duration> patience)
    : rack_(rack) {
  setenv("GANGWAY_RACK", rack.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): the loop is at rest
  const std::string notice = rack + ": waiting for what its command has left in the background\n";
  reaper_ = _Fork();
  if (reaper_ < 0) throw system_error("starting /bin/sh");
  if (reaper_ > 0) return;
  if (to_stderr) dup2(STDERR_FILENO, STDOUT_FILENO);
  reap(command.c_str(), notice,
       std::chrono::ceil<std::chrono::seconds>(patience.value_or(0s)).count());
}

std::optional<std::string> Shell::failure() const {
  int status = 0;
  const pid_t ended = waitpid(reaper_, &status, WNOHANG);
  if (ended < 0) throw system_error("waiting for a command");
  if (ended == 0) return std::nullopt;
  if (WIFSIGNALED(status)) {
    throw Error(Error::kFailed,
                "the command for {0} has left a process in the background; once that can do no "
                "harm, repeat this with `--ran {0}` or `--rerun {0}`",
                rack_);
  }
  return status == 0 ? "" : fmt::format("has failed with status {}", WEXITSTATUS(status));
}

}  // namespace gangway::cli
