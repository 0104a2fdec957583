#include "control/fleet/trial_steps.h"

#include "ledger/rules/domains.h"

namespace gangway::control {

using proto::TrialStep;

constexpr Duration kStepTimeout = 2min;

// Not on a shared connection, which would fail its first call after the host had lost power.
Task<proto::TrialStepDone> take_trial_step(ClusterView& cluster, std::string host, TrialStep step) {
  cluster.ledger.hosts.require_readable(host);
  const std::string address = value_at(cluster.ledger.hosts.readable(), host).record.address();
  const auto connection = co_await cluster.network.dial(host, address);
  proto::TrialStepDone done;
  const auto error =
      co_await try_await(connection->call<proto::TrialStepDone>(step, kStepTimeout), done);
  connection->close("the step is over");
  if (error) throw Error(*error);
  co_return done;
}

Task<> remove_trials_from(ClusterView& cluster, std::string host) {
  TrialStep step;
  step.set_action(TrialStep::REMOVE);
  co_await take_trial_step(cluster, std::move(host), step);
}

Task<> remove_stray_trials(ClusterView& cluster) {
  const Semaphore::Permit permit = co_await cluster.one_trial.acquire();
  Names hosts;
  for (const proto::GuestRecord* guest : cluster.records.guests(ledger::kTrialPrefix)) {
    if (ledger::is_trial(guest->definition()) && cluster.racks.live(guest->owner()))
      hosts.insert(guest->owner());
  }
  for (const std::string& host : hosts) co_await remove_trials_from(cluster, host);
}

}  // namespace gangway::control
