#include "control/drain/drain.h"
#include "control/drain/ask_nova_ahead.h"
#include "ledger/server/disputes.h"

namespace gangway::control {

Drain::Drain(ClusterView& cluster, const proto::DrainRecord& record,
             std::function<OtherDrains()> others)
    : state_(cluster, record, std::bind_front(&Drain::start_task, this)),
      replanner_(state_, std::move(others)) {}

void Drain::step(const Changes& changes) {
  const Records& records = state_.cluster.records;
  for (const auto& rack : value_at(state_.cluster.replica_racks, state_.id())) {
    state_.use_rack(rack);
    const auto is_drained = [&](const auto& host) { return records.covers(state_.record, host); };
    if (std::ranges::none_of(records.hosts_in(rack), is_drained)) state_.entered.insert(rack);
  }
  replanner_.step(state_.follow(changes));
  withdrawals_.step(changes);
  ask_nova_ahead(state_);
  dispatcher_.step();
  if (changes.places || changes.drains) state_.outlook.rebase();
  if (replanner_.has_started()) state_.outlook.step();
  watchdog_.step();
  // The closer shuts guests down and says "safe". An older store's drain may have ended long ago.
  const ledger::Ledger& ledger = state_.cluster.ledger;
  const bool is_in_doubt = ledger::has_lost_decisions(ledger) || ledger::is_on_probation(ledger);
  if (!is_in_doubt || state_.record.state() == proto::DrainRecord::CANCELLING) closer_.step();
}

void Drain::start_task(std::string what, std::function<Task<>()> body) {
  state_.cluster.term.start(std::move(what),
                            [self = shared_from_this(), body = std::move(body)] { return body(); });
}

void Drain::add_specs(std::map<std::string, RackSpec>& specs) const {
  dispatcher_.add_specs(specs);
  for (const auto& [rack, counters] : state_.uplinks_at_start)
    withdrawals_.announce(rack, specs.at(rack).gangs.back());
}

void Drain::add_reservations(OtherDrains& others) const {
  for (const auto& [rack, counters] : state_.uplinks_at_start) {
    others.caps[rack].push_back(state_.record.cap_bits_per_second());
  }
  // A paused drain may stay so for days. It plans anew where its room has been taken.
  if (state_.record.state() == proto::DrainRecord::PAUSED) return;
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage != Stage::kWaiting || entry.destination.empty()) continue;
    others.memory[entry.destination] += entry.definition.memory_bytes();
  }
}

void Drain::reclaim_space() const {
  for (const auto& rack : state_.entered) {
    for (const auto& host : state_.cluster.records.hosts_in(rack))
      state_.cluster.racks.request_reconcile(host);
  }
}

}  // namespace gangway::control
