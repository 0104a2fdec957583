#include "sim/rolls.h"

#include "base/lists.h"
#include "control/roll/roll_api.h"
#include "sim/maintenance.h"
#include "sim/safe_audit.h"

namespace gangway::sim {
namespace {

using api::Roll;
using control::RollApi;
using Rack = Roll::Rack;

// As in src/cli/roll_run.cc.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kFreshFor = 1s;

// Counts, for as long as it lives, something that is going on in some racks.
using Counts = std::map<std::string, int>;
class Counted {
 public:
  Counted(Counts& counts, const api::RollRequest& request)
      : counts_(counts), racks_(request.racks().begin(), request.racks().end()) {
    for (const std::string& rack : racks_) ++counts_[rack];
  }
  Counted(const Counted&) = delete;
  Counted& operator=(const Counted&) = delete;
  ~Counted() {
    for (const std::string& rack : racks_) --counts_[rack];
  }

 private:
  Counts& counts_;
  const Names racks_;
};

auto& clients = *new Counts;
auto& words_on_their_way = *new Counts;

bool is_idle(const std::string& rack) { return clients[rack] == 0 && !command_runs_in(rack); }
bool is_over(const std::string& rack) { return is_idle(rack) && why_it_may_go_down(rack).empty(); }

// A word that is interrupted might arrive when it is no longer true.
template <typename Request>
Task<Roll> give_word(Terminal& terminal, api::RollRequest options,
                     Task<Roll> (RollApi::*route)(Request, std::string), Request request) {
  const Counted word(words_on_their_way, options);
  Terminal patient(terminal.administrator());
  patient.odds_of_loss = terminal.odds_of_loss;
  co_return co_await patient.call(route, request);
}

class Runner {
 public:
  Runner(Terminal& terminal, const api::RollRequest& options, const std::string& id)
      : terminal_(terminal), options_(options) {
    request_.set_id(id);
    request_.set_runner(options.runner());
  }

  Task<Roll> run() {
    for (;; co_await sleep(kPollInterval)) {
      collect_outcomes();
      const Time asked = now();
      const Roll roll = co_await terminal_.call(&RollApi::advance, request_);
      request_.clear_outcomes();
      start_jobs(roll, asked);
      if (roll.state() != Roll::RUNNING && running_.empty()) co_return roll;
    }
  }

 private:
  using Job = std::pair<std::string, Rack::Step>;

  void collect_outcomes() {
    std::erase_if(running_, [&](const auto& each) {
      const auto& [job, work] = each;
      if (now() < work.ends) return false;
      terminal_.say("reports {} of {}: {}", Rack::Step_Name(job.second), job.first,
                    work.failure.empty() ? "success" : work.failure);
      api::AdvanceRoll::Outcome& outcome = *request_.add_outcomes();
      outcome.set_rack(job.first);
      outcome.set_step(job.second);
      outcome.set_failure(work.failure);
      if (job.second == Rack::CHECKING && work.failure.empty())
        const GivingUp has_passed(terminal_.administrator(), {job.first}, Basis::kRoll);
      return true;
    });
  }

  void start_jobs(const Roll& roll, Time asked) {
    if (const std::string& rack = roll.run_now(); !rack.empty() && now() - asked > fresh_for_) {
      fresh_for_ *= 2;
    } else if (!rack.empty()) {
      fresh_for_ = kFreshFor;
      request_.add_running(rack);
      terminal_.say("runs the command for {}", rack);
      rely_on(terminal_, rack, Basis::kRoll, asked);
      if (started_.emplace(rack, Rack::RUNNING).second)
        running_[{rack, Rack::RUNNING}] = start_command(rack, options_, terminal_.odds_of_failure);
    }
    for (const Rack& rack : roll.racks()) {
      if (rack.step() != Rack::CHECKING || roll.state() != Roll::RUNNING) continue;
      if (!started_.emplace(rack.name(), Rack::CHECKING).second) continue;
      terminal_.say("runs the check for {}", rack.name());
      running_[{rack.name(), Rack::CHECKING}] =
          start_check(rack.name(), options_, terminal_.odds_of_failure);
    }
  }

  Terminal& terminal_;
  const api::RollRequest options_;
  api::AdvanceRoll request_;
  std::set<Job> started_;
  std::map<Job, Work> running_;
  Duration fresh_for_ = kFreshFor;
};

}  // namespace

Task<Roll> roll_racks(Terminal& terminal, api::RollRequest request) {
  const auto has_word = [](const std::string& rack) { return words_on_their_way[rack] > 0; };
  if (std::ranges::any_of(request.racks(), has_word))
    throw Error(Error::kConflict, "a colleague has asked for a moment");
  terminal.say("roll {}", request.ShortDebugString());
  const Counted client(clients, request);
  Roll roll;
  if (request.ran_size() + request.rerun_size() + request.no_reboot_size() > 0) {
    const GivingUp is_done(GivingUp::kEverybody, {request.ran().begin(), request.ran().end()},
                           Basis::kRoll);
    roll = co_await give_word(terminal, request, &RollApi::start, request);
    if (!request.ran().empty()) note("a roll went on with --ran");
    if (!request.rerun().empty()) note("a roll went on with --rerun");
  } else {
    roll = co_await terminal.call(&RollApi::start, request);
  }
  if (roll.request().runner() != request.runner()) note("a roll's first request came again late");
  roll = co_await Runner(terminal, request, roll.id()).run();
  terminal.say("roll {} is {} {}", roll.id(), Roll::State_Name(roll.state()),
               roll.stopped_because());
  note(roll.state() == Roll::STOPPED ? "a roll stopped for " + Roll::Cause_Name(roll.cause())
                                     : "a roll was " + Roll::State_Name(roll.state()));
  co_return roll;
}

Task<Roll> repeat_roll(Terminal& terminal, Roll roll) {
  api::RollRequest request =
      draw_roll({roll.request().racks().begin(), roll.request().racks().end()});
  for (const Rack& rack : roll.racks()) {
    const std::string& name = rack.name();
    if (rack.step() < Rack::RUNNING || rack.step() == Rack::DONE || world().one_in(3)) continue;
    if (rack.step() == Rack::RUNNING && is_over(name) && world().one_in(2)) {
      request.add_rerun(name);
    } else if (is_idle(name) && (rack.step() == Rack::RUNNING || world().one_in(4))) {
      request.add_ran(name);
    }
    if (is_over(name) && world().one_in(2)) request.add_no_reboot(name);
  }
  if (roll.started_by() != terminal.administrator()) note("a colleague repeated a roll");
  return roll_racks(terminal, request);
}

Task<> cancel_roll(Terminal& terminal, Roll roll, bool may_say_ended) {
  api::CancelRoll request;
  request.set_id(roll.id());
  request.set_ended(may_say_ended && std::ranges::all_of(roll.request().racks(), is_over));
  terminal.say("rolls cancel {}", request.ShortDebugString());
  if (request.ended()) {
    co_await give_word(terminal, roll.request(), &RollApi::cancel, request);
  } else {
    co_await terminal.call(&RollApi::cancel, request);
  }
}

bool has_client(const Roll& roll) { return clients[roll.request().racks(0)] > 0; }

Task<api::RollList> list_rolls(Terminal& terminal) {
  return terminal.ask<api::RollList>([](control::Coordinator& coordinator) -> Task<api::RollList> {
    co_await coordinator.confirmed_reconciler();
    co_return RollApi(coordinator).list();
  });
}

api::RollRequest draw_roll(const std::vector<std::string>& racks) {
  api::RollRequest request;
  request.mutable_racks()->Add(racks.begin(), racks.end());
  request.set_at_once(world().one_in(4) ? 2 : 1);
  request.set_return_guests(world().one_in(3));
  request.set_await_reboot(world().one_in(2));
  request.set_host_timeout_seconds(world().one_in(2) ? 3 : 20);
  request.set_without_staging(world().one_in(2));
  request.set_runner(random_id());
  return request;
}

}  // namespace gangway::sim
