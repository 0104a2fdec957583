#include "cli/roll_run.h"

#include <boost/asio/signal_set.hpp>

#include "base/names.h"
#include "cli/roll_text.h"
#include "cli/shell.h"

namespace gangway::cli {
namespace {

using Rack = api::Roll::Rack;
using Job = std::pair<std::string, Rack::Step>;  // a rack's command or its check

constexpr Duration kPollInterval = 200ms;
constexpr Duration kProgressInterval = 2s;
// "Safe" must be no older than this when a command starts. The limit doubles each time that a reply
// misses it, so that a slow coordinator only delays the roll.
constexpr Duration kFreshFor = 1s;

class Runner {
 public:
  Runner(const api::Roll& roll, const RollCommands& commands)
      : commands_(commands), settings_(roll.request()) {
    request_.set_runner(roll.request().runner());
  }

  api::Roll advance(Client& client, const std::string& id) {
    for (auto child = children_.begin(); child != children_.end();) {
      const auto failure = child->second.failure();
      if (failure) add_outcome(child->first, *failure);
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
  void start(const Job& job, const std::string& command) {
    if (!started_.insert(job).second) return;
    if (command.empty()) return add_outcome(job, "");
    // What a command has left in the background may yet switch the rack off.
    std::optional<Duration> patience;
    if (job.second == Rack::RUNNING) patience = from_seconds(settings_.host_timeout_seconds());
    children_.try_emplace(job, command, job.first, commands_.quiet, patience);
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
