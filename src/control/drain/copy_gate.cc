#include "control/drain/copy_gate.h"

#include "control/drain/copy_comparison.h"

namespace gangway::control {

constexpr Duration kAskAgain = 250ms;
constexpr Duration kAnswerTimeout = 10s;

bool CopyGate::lets_pass(const LeavingGuest& entry, const std::string& host) {
  const proto::GuestRecord* guest = state_.cluster.records.guest(entry.name);
  if (guest == nullptr || !has_unopened_copy(guest->definition()) ||
      value_at(passed_, entry.name) == host) {
    return true;
  }
  if (host == entry.destination) held_.insert(entry.name);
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
  const CopyComparison found = co_await compare_copies(
      state_.cluster, state_.survey.hosts(), plan, now() + kAnswerTimeout, /*only_unopened=*/true);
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
    if (awaited.empty() && !found.ruled_out.contains(name)) passed_[name] = step.move.destination();
  }
  state_.cluster.term.wake();
}

}  // namespace gangway::control
