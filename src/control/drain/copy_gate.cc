#include "control/drain/copy_gate.h"

namespace gangway::control {

constexpr Duration kAskAgain = 250ms;
constexpr Duration kAnswerTimeout = 10s;

Comparing CopyGate::comparing_for(const LeavingGuest& entry) const {
  const proto::GuestRecord* guest = state_.cluster.records.guest(entry.name);
  return guest != nullptr ? control::comparing_for(guest->definition()) : Comparing::kNone;
}

// After a failure, a file may have changed or been slow to read.
bool CopyGate::applies_to(const LeavingGuest& entry) const {
  return comparing_for(entry) >=
         (entry.retry.attempts == 0 ? Comparing::kLikely : Comparing::kUnlikely);
}

bool CopyGate::lets_pass(const LeavingGuest& entry, const std::string& host) {
  if (!applies_to(entry) || passed_.contains(question(entry, host))) return true;
  if (host != entry.destination && asked_.contains(question(entry, host))) return false;
  const auto [held, is_new] = held_.try_emplace(entry.name, host);
  if (host == entry.destination) held->second = host;
  if (is_new) state_.cluster.term.wake();
  return false;
}

bool CopyGate::has_yet_to_ask(const LeavingGuest& entry, const std::string& host) const {
  return applies_to(entry) && !asked_.contains(question(entry, host));
}

bool CopyGate::lets_divert(const LeavingGuest& entry, const std::string& host) const {
  return comparing_for(entry) < Comparing::kOfNextBoot || passed_.contains(question(entry, host));
}

void CopyGate::step() {
  if (held_.empty() || !asking_.is_due()) return;
  const auto ask = [this, held = std::exchange(held_, {})] { return ask_hosts(held); };
  state_.start_task("comparing images", asking_.run(kAskAgain, ask));
}

Task<> CopyGate::ask_hosts(Held held) {
  Plan plan;
  for (const auto& [name, host] : held) {
    api::PlannedMove& move = plan.steps.emplace_back().move;
    move.set_guest(name);
    move.set_source(state_.guests.at(name).source);
    move.set_destination(host);
  }
  const CopyComparison found =
      co_await compare_copies(state_.cluster, state_.survey.hosts(), plan, now() + kAnswerTimeout);
  for (const Plan::Step& step : plan.steps) {
    const std::string& name = step.move.guest();
    LeavingGuest& entry = state_.guests.at(name);
    const std::string& host = step.move.destination();
    asked_.insert(question(entry, host));
    // A file that cannot be read is for the move to report.
    if (!found.readings.contains(name) && !found.ruled_out.contains(name))
      passed_.insert(question(entry, host));
    entry.awaited_reading.clear();
    if (host != entry.destination) continue;
    for (const auto& [reading, percent] : value_at(found.readings, name)) {
      entry.awaited_reading =
          fmt::format("{} is being read, to compare it with its copy ({}%)", reading, percent);
      if (percent <= furthest_[reading]) continue;
      furthest_[reading] = percent;
      state_.stall.restart(now());
    }
  }
  state_.cluster.term.wake();
}

}  // namespace gangway::control
