#include "cli/roll_run.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/signal_set.hpp>

#include "base/names.h"
#include "cli/roll_text.h"

namespace gangway::cli {
namespace {

using Rack = api::Roll::Rack;
using Job = std::pair<std::string, Rack::Step>;  // a rack's command or its check

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressInterval = 2s;
// "Safe" must be no older than this when a command starts. The limit doubles each time that a reply
// misses it, so that a slow coordinator only delays the roll.
constexpr Duration kFreshFor = 1s;

// A command's processes inherit the writing end of a pipe, at a number that scripts do not use.
constexpr int kLifeline = 99;

struct Shell {
  pid_t pid = 0;
  int lifeline = -1;              // the reading end, which hangs up once they have all ended
  std::optional<Time> succeeded;  // the shell itself
};

// The command shares our terminal, so that it can ask for a password, and Ctrl-C reaches it.
Shell start_shell(std::string command, const std::string& rack, bool to_stderr) {
  setenv("GANGWAY_RACK", rack.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): the loop is at rest
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw system_error("making a pipe");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (to_stderr) posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  constexpr int kSpare = STDERR_FILENO + 1;
  posix_spawn_file_actions_adddup2(&actions, ends[1], kSpare);
  posix_spawn_file_actions_addclosefrom_np(&actions, kSpare + 1);
  posix_spawn_file_actions_adddup2(&actions, kSpare, kLifeline);
  posix_spawn_file_actions_addclose(&actions, kSpare);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t ignored_here;
  sigemptyset(&ignored_here);
  sigaddset(&ignored_here, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &ignored_here);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  std::string shell = "/bin/sh", option = "-c";
  const std::array<char*, 4> words{shell.data(), option.data(), command.data(), nullptr};
  pid_t child = 0;
  const int code = posix_spawn(&child, shell.c_str(), &actions, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  errno = code;
  if (code != 0) throw system_error("starting /bin/sh");
  return {.pid = child, .lifeline = ends[0]};
}

// Nothing while it runs, and then as in api::AdvanceRoll::Outcome.
std::optional<std::string> failure_of(pid_t child) {
  int status = 0;
  const pid_t ended = waitpid(child, &status, WNOHANG);
  if (ended < 0) throw system_error("waiting for a command");
  if (ended == 0) return std::nullopt;
  if (WIFSIGNALED(status)) return fmt::format("was killed by signal {}", WTERMSIG(status));
  return status == 0 ? "" : fmt::format("has failed with status {}", WEXITSTATUS(status));
}

class Runner {
 public:
  Runner(const api::Roll& roll, const RollCommands& commands)
      : commands_(commands), settings_(roll.request()) {
    request_.set_runner(roll.request().runner());
  }

  api::Roll advance(Client& client, const std::string& id) {
    for (auto child = children_.begin(); child != children_.end();) {
      const auto failure = outcome_of(child->first, child->second);
      if (failure) {
        add_outcome(child->first, *failure);
        ::close(child->second.lifeline);
      }
      child = failure ? children_.erase(child) : std::next(child);
    }
    const int64_t asked = unix_ms();  // this clock also counts the time that a laptop sleeps
    auto roll = client.call<api::Roll>("POST /v1/rolls/" + id + "/advance", request_,
                                       {.reply = 40s, .for_ever = true});
    request_.clear_outcomes();
    if (!roll.run_now().empty() && (unix_ms() - asked) * 1ms > fresh_for_) {
      fresh_for_ *= 2;
    } else if (!roll.run_now().empty()) {  // before anything is printed, which may block
      fresh_for_ = kFreshFor;
      request_.add_running(roll.run_now());
      start({roll.run_now(), Rack::RUNNING}, commands_.run);
    }
    if (!commands_.quiet) print(roll);
    for (const Rack& rack : roll.racks()) {
      if (rack.step() == Rack::CHECKING && roll.state() == api::Roll::RUNNING)
        start({rack.name(), Rack::CHECKING}, commands_.check);
    }
    return roll;
  }

  bool is_busy() const { return !children_.empty(); }

 private:
  // What a command has left in the background may yet switch the rack off. With --reboots the new
  // boots show when that is over.
  std::optional<std::string> outcome_of(const Job& job, Shell& shell) const {
    const bool is_news = !shell.succeeded;
    if (is_news) {
      auto failure = failure_of(shell.pid);
      if (failure != "" || job.second != Rack::RUNNING || settings_.await_reboot()) return failure;
    }
    shell.succeeded = shell.succeeded.value_or(now());
    pollfd hangup{shell.lifeline, 0, 0};
    if (::poll(&hangup, 1, 0) > 0) return "";
    if (is_news)
      fmt::print(stderr, "{}: waiting for what its command has left in the background\n",
                 job.first);
    if (now() < *shell.succeeded + from_seconds(settings_.host_timeout_seconds())) return {};
    throw Error(Error::kFailed,
                "the command for {0} has left a process in the background; once that can do no "
                "harm, repeat this with `--ran {0}`",
                job.first);
  }

  void start(const Job& job, const std::string& command) {
    if (!started_.insert(job).second) return;
    if (command.empty()) return add_outcome(job, "");
    children_[job] = start_shell(command, job.first, commands_.quiet);
  }

  void add_outcome(const Job& job, const std::string& failure) {
    api::AdvanceRoll::Outcome& outcome = *request_.add_outcomes();
    outcome.set_rack(job.first);
    outcome.set_step(job.second);
    outcome.set_failure(failure);
  }

  void print(const api::Roll& roll) {
    const bool is_due = now() >= next_progress_;
    if (is_due) next_progress_ = now() + kProgressInterval;
    for (const Rack& rack : roll.racks()) {
      if (rack.step() == Rack::WAITING && rack.waiting_for().empty()) continue;
      const std::string line = step_line(roll, rack);
      if (std::exchange(printed_[rack.name()], line) != line) fmt::print("{}", printable(line));
      if (is_due) fmt::print("{}", printable(drain_line(roll, rack)));
    }
    std::fflush(stdout);
  }

  const RollCommands& commands_;
  const api::RollRequest settings_;
  api::AdvanceRoll request_;
  std::set<Job> started_;
  std::map<Job, Shell> children_;
  std::map<std::string, std::string> printed_;  // by rack
  Time next_progress_;
  Duration fresh_for_ = kFreshFor;
};

}  // namespace

api::Roll run_roll(Client& client, api::Roll roll, const RollCommands& commands) {
  asio::signal_set interrupt(loop(), SIGINT);
  interrupt.async_wait([](const boost::system::error_code& cancelled, int signal) {
    if (cancelled) return;
    fmt::print(stderr,
               "\nInterrupted. An open drain goes on, but nothing else is started.\n"
               "Repeat the command to go on with the roll.\n");
    std::_Exit(128 + signal);
  });
  for (Runner runner(roll, commands);; run([] { return sleep(kPollInterval); })) {
    roll = runner.advance(client, roll.id());
    if (roll.state() != api::Roll::RUNNING && !runner.is_busy()) return roll;
  }
}

}  // namespace gangway::cli
