#include "cli/roll_run.h"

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

// The command shares our terminal, so that it can ask for a password, and Ctrl-C reaches it.
pid_t start_shell(std::string command, const std::string& rack, bool to_stderr) {
  setenv("GANGWAY_RACK", rack.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): the loop is at rest
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (to_stderr) posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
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
  errno = code;
  if (code != 0) throw system_error("starting /bin/sh");
  return child;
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
  Runner(const api::Roll& roll, const RollCommands& commands) : commands_(commands) {
    request_.set_runner(roll.request().runner());
  }

  api::Roll advance(Client& client, const std::string& id) {
    std::erase_if(children_, [&](const auto& child) {
      const auto failure = failure_of(child.second);
      if (failure) add_outcome(child.first, *failure);
      return failure.has_value();
    });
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
  api::AdvanceRoll request_;
  std::set<Job> started_;
  std::map<Job, pid_t> children_;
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
