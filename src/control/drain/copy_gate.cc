#include "control/drain/copy_gate.h"

#include "control/plan/copy_comparison.h"

namespace gangway::control {

constexpr Duration kAskAgain = 250ms;
constexpr Duration kAnswerTimeout = 10s;

bool CopyGate::lets_pass(const LeavingGuest& entry, const std::string& host) {
  const proto::GuestRecord* guest = state_.cluster.records.guest(entry.name);
  const Comparing comparing =
      guest != nullptr ? comparing_for(guest->definition()) : Comparing::kNone;
  // A redirected move cannot wait. After a failure, a file may have changed or been slow to read.
  const Comparing least = host != entry.destination   ? Comparing::kOfNextBoot
                          : entry.retry.attempts == 0 ? Comparing::kLikely
                                                      : Comparing::kUnlikely;
  if (comparing < least || value_at(passed_, entry.name) == Pass(host, entry.retry.attempts))
    return true;
  if (host == entry.destination && held_.insert(entry.name).second) state_.cluster.term.wake();
  return false;
}

void CopyGate::step() {
  if (held_.empty() || !asking_.is_due()) return;
  const auto ask = [this, guests = std::exchange(held_, {})] { return ask_hosts(guests); };
  state_.start_task("comparing images", asking_.run(kAskAgain, ask));
}

Task<> CopyGate::ask_hosts(Names guests) {
  Plan plan;
  for (const std::string& name : guests) {
    api::PlannedMove& move = plan.steps.emplace_back().move;
    move.set_guest(name);
    move.set_source(state_.guests.at(name).source);
    move.set_destination(state_.guests.at(name).destination);
  }
  const CopyComparison found =
      co_await compare_copies(state_.cluster, state_.survey.hosts(), plan, now() + kAnswerTimeout);
  for (const Plan::Step& step : plan.steps) {
    const std::string& name = step.move.guest();
    std::string& awaited = state_.guests.at(name).awaited_reading;
    awaited.clear();
    for (const auto& [reading, percent] : value_at(found.readings, name)) {
      awaited =
          fmt::format("{} is being read, to compare it with its copy ({}%)", reading, percent);
      if (percent <= furthest_[reading]) continue;
      furthest_[reading] = percent;
      state_.stall.restart(now());
    }
    // A file that cannot be read is for the move to report.
    if (awaited.empty() && !found.ruled_out.contains(name))
      passed_[name] = {step.move.destination(), state_.guests.at(name).retry.attempts};
  }
  state_.cluster.term.wake();
}

}  // namespace gangway::control
