#include "ledger/server/election.h"

namespace gangway::ledger {
namespace {

// In Ledger::elections. Only its revision matters.
constexpr std::string_view kHeartbeatName = "pulse";
// An unfit coordinator writes this instead. Watches end if nothing is written, and if all the
// control hosts' certificates have expired, none could begin another.
constexpr std::string_view kUnfitHeartbeatName = "unfit";

}  // namespace

Election::Election(Ledger& ledger, proto::CoordinatorRecord self)
    : ledger_(ledger), self_(std::move(self)) {}

void Election::start() { spawn("electing a coordinator", take_part()); }

const proto::CoordinatorRecord* Election::coordinator() const {
  return ledger_.elections.find(Ledger::kCoordinator);
}

std::optional<Term> Election::term() const {
  const proto::CoordinatorRecord* holder = coordinator();
  if (holder == nullptr || holder->process() != ledger_.lineage.own_era()) return std::nullopt;
  return Term{ledger_.elections.revision(Ledger::kCoordinator)};
}

Time Election::last_slow_heartbeat() const {
  return beating_since_ && now() > *beating_since_ + kHeartbeatInterval ? now()
                                                                        : last_slow_heartbeat_;
}

Task<Term> Election::win() {
  co_await ledger_.cache.changed().until([&] { return term().has_value(); });
  co_return *term();
}

Task<> Election::take_part() {
  for (;;) {
    co_await ledger_.cache.changed().until([&] { return ledger_.cache.revision() > 0; });
    const std::optional<Term> ours = term();
    if (ours) beating_since_ = now();
    const auto failure = co_await try_await(ours ? send_heartbeat(*ours) : stand());
    last_slow_heartbeat_ = ours && failure ? now() : last_slow_heartbeat();
    beating_since_.reset();
    if (failure) spdlog::warn("electing a coordinator: {}", failure->what());
    if (ours && !term()) spdlog::warn("this control host is no longer the coordinator");
    if (ours || failure) co_await sleep(kHeartbeatInterval);
  }
}

bool Election::is_fit() {
  const std::string reason = why_unfit();
  if (std::exchange(logged_unfitness_, reason) != reason && !reason.empty())
    spdlog::error("this control host cannot be the coordinator: {}", reason);
  return reason.empty();
}

// It does not wait for the cache, which lags on a busy coordinator. The next one would be no less
// busy.
Task<> Election::send_heartbeat(Term term) {
  etcd::Transaction transaction;
  transaction.writes[ledger_.elections.key(is_fit() ? kHeartbeatName : kUnfitHeartbeatName)] = "";
  ledger_.elections.expect(transaction, Ledger::kCoordinator, static_cast<Revision>(term));
  const etcd::Outcome outcome = co_await ledger_.lineage.transact(std::move(transaction));
  if (!outcome.succeeded) co_await ledger_.cache.reach(outcome.revision);
}

// Returns after the next heartbeat, or after one try to take over.
Task<> Election::stand() {
  if (!is_fit()) co_return co_await sleep(kTimeout);
  const Table<proto::CoordinatorRecord>& elections = ledger_.elections;
  const Revision heartbeat = elections.revision(kHeartbeatName);
  etcd::Transaction transaction;
  elections.renew(transaction, kHeartbeatName, {});
  const Term term{elections.revision(Ledger::kCoordinator)};

  // An earlier process of this very host is dead, for this one listens on its port. The name
  // alone does not show that: a machine that was replaced may have been switched on again.
  if (coordinator() != nullptr && (coordinator()->name() != self_.name() ||
                                   coordinator()->api_address() != self_.api_address())) {
    if (co_await is_alive(heartbeat)) co_return;
  }
  co_await take_over(term, std::move(transaction));
}

Task<bool> Election::is_alive(Revision heartbeat) {
  const auto has_beaten = [&] { return ledger_.elections.revision(kHeartbeatName) != heartbeat; };
  CondVar& changed = ledger_.cache.changed();
  const std::string name = coordinator()->name();
  const Time began = now();
  if (co_await changed.until(has_beaten, began + 2 * kHeartbeatInterval)) co_return true;
  const bool may_live = !answers || co_await answers(name);
  if (may_live && co_await changed.until(has_beaten, began + kTimeout)) co_return true;
  const Time asked = now();
  co_await ledger_.cache.catch_up();
  // If the store itself was unreachable, the coordinator gets a whole new timeout.
  const bool is_excused = may_live && now() - asked > kHeartbeatInterval;
  co_return co_await changed.until(has_beaten, is_excused ? now() + kTimeout : now());
}

Task<> Election::take_over(Term term, etcd::Transaction grounds) {
  // So no term outlives this process, nor the store in which it was won.
  self_.set_process(ledger_.lineage.own_era());
  // An unreadable record is nobody's term. Without a coordinator, no command could even name it.
  if (ledger_.elections.unreadable().contains(Ledger::kCoordinator)) {
    ledger_.elections.renew(grounds, Ledger::kCoordinator, self_);
  } else {
    ledger_.elections.put(grounds, Ledger::kCoordinator, static_cast<Revision>(term), self_);
  }
  grounds.writes[ledger_.elections.key(kHeartbeatName)] = "";
  const etcd::Outcome outcome = co_await ledger_.lineage.transact(std::move(grounds));
  co_await ledger_.cache.reach(outcome.revision);
  if (const auto won = this->term()) {
    spdlog::info("elected coordinator, term {}", static_cast<Revision>(*won));
  }
}

}  // namespace gangway::ledger
