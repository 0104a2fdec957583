#include "ledger/election.h"

namespace gangway::ledger {
namespace {

constexpr std::string_view kPulseName = "pulse";  // in Ledger::offices; only its revision matters

}  // namespace

Election::Election(Ledger& ledger, proto::CoordinatorRecord self)
    : ledger_(ledger), self_(std::move(self)) {}

void Election::start() { spawn("electing a coordinator", take_part()); }

const proto::CoordinatorRecord* Election::coordinator() const {
  return ledger_.offices.find(Ledger::kCoordinator);
}

std::optional<Term> Election::term() const {
  const proto::CoordinatorRecord* holder = coordinator();
  if (holder == nullptr || holder->process() != ledger_.lineage.own_era()) return std::nullopt;
  return Term{ledger_.offices.revision(Ledger::kCoordinator)};
}

Time Election::last_stumble() const {
  return beating_since_ && now() > *beating_since_ + kPulse ? now() : last_stumble_;
}

Task<Term> Election::win() {
  co_await ledger_.replica.changed().until([&] { return term().has_value(); });
  co_return *term();
}

Task<> Election::take_part() {
  for (;;) {
    co_await ledger_.replica.changed().until([&] { return ledger_.replica.revision() > 0; });
    const std::optional<Term> ours = term();
    if (ours) beating_since_ = now();
    const auto failure = co_await attempt(ours ? beat(*ours) : stand());
    last_stumble_ = ours && failure ? now() : last_stumble();
    beating_since_.reset();
    if (failure) spdlog::warn("electing a coordinator: {}", failure->what());
    if (ours && !term()) spdlog::warn("this control host is no longer the coordinator");
    if (ours || failure) co_await sleep(kPulse);
  }
}

Task<> Election::beat(Term term) {
  etcd::Transaction transaction;
  transaction.writes[ledger_.offices.key(kPulseName)] = "";
  co_await ledger_.write(term, std::move(transaction));
}

// Returns after the next heartbeat, or after one try to take over.
Task<> Election::stand() {
  const Table<proto::CoordinatorRecord>& offices = ledger_.offices;
  const Revision pulse = offices.revision(kPulseName);
  etcd::Transaction transaction;
  offices.expect(transaction, kPulseName, pulse);
  const Term term{offices.revision(Ledger::kCoordinator)};

  // An earlier process of this very host is dead, for this one listens on its port.
  if (coordinator() != nullptr && coordinator()->name() != self_.name()) {
    const auto has_beaten = [&] { return offices.revision(kPulseName) != pulse; };
    if (co_await ledger_.replica.changed().until(has_beaten, now() + kPatience)) co_return;
    // If the store itself was unreachable, the coordinator gets a whole new timeout.
    const Time asked = now();
    co_await ledger_.replica.catch_up();
    if (has_beaten()) co_return;
    if (now() - asked > kPulse &&
        co_await ledger_.replica.changed().until(has_beaten, now() + kPatience)) {
      co_return;
    }
  }
  co_await take_over(term, std::move(transaction));
}

Task<> Election::take_over(Term term, etcd::Transaction grounds) {
  // So no term outlives this process, nor the store in which it was won.
  self_.set_process(ledger_.lineage.own_era());
  ledger_.offices.put(grounds, Ledger::kCoordinator, static_cast<Revision>(term), self_);
  grounds.writes[ledger_.offices.key(kPulseName)] = "";
  const etcd::Outcome outcome = co_await ledger_.lineage.transact(std::move(grounds));
  co_await ledger_.replica.reach(outcome.revision);
  if (const auto won = this->term()) {
    spdlog::info("elected coordinator, term {}", static_cast<Revision>(*won));
  }
}

}  // namespace gangway::ledger
