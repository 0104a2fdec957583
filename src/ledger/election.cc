#include "ledger/election.h"

#include "base/bytes.h"

namespace gangway::ledger {
namespace {

constexpr std::string_view kPulseName = "pulse";  // in Ledger::offices; only its revision matters

}  // namespace

Election::Election(Ledger& ledger, proto::CoordinatorRecord self)
    : ledger_(ledger), self_(std::move(self)) {
  self_.set_process(random_id());
}

void Election::start() { spawn("electing a coordinator", take_part()); }

const proto::CoordinatorRecord* Election::coordinator() const {
  return ledger_.offices.find(Ledger::kCoordinator);
}

std::optional<Term> Election::term() const {
  const proto::CoordinatorRecord* holder = coordinator();
  if (holder == nullptr || holder->process() != self_.process()) return std::nullopt;
  return Term{ledger_.offices.revision(Ledger::kCoordinator)};
}

Task<Term> Election::win() {
  co_await ledger_.replica.changed().until([&] { return term().has_value(); });
  co_return *term();
}

Task<> Election::take_part() {
  co_await ledger_.replica.changed().until([&] { return ledger_.replica.revision() > 0; });
  for (;;) {
    const std::optional<Term> ours = term();
    const auto failure = co_await attempt(ours ? beat(*ours) : stand());
    if (failure) spdlog::warn("electing a coordinator: {}", failure->what());
    if (ours && !term()) spdlog::warn("{} is the coordinator now", coordinator()->name());
    if (ours || failure) co_await sleep(kPulse);
  }
}

Task<> Election::beat(Term term) {
  store::Transaction transaction;
  transaction.writes[ledger_.offices.key(kPulseName)] = "";
  co_await ledger_.write(term, std::move(transaction));
}

// Returns when the pulse has beaten, or after one try to take over.
Task<> Election::stand() {
  const Table<proto::CoordinatorRecord>& offices = ledger_.offices;
  const Revision pulse = offices.revision(kPulseName);
  store::Transaction transaction;
  offices.put(transaction, Ledger::kCoordinator, offices.revision(Ledger::kCoordinator), self_);
  offices.put(transaction, kPulseName, pulse, {});

  // An earlier process of this very host is dead, for this one listens on its port.
  if (coordinator() != nullptr && coordinator()->name() != self_.name()) {
    const auto has_beaten = [&] { return offices.revision(kPulseName) != pulse; };
    if (co_await ledger_.replica.changed().until(has_beaten, now() + kPatience)) co_return;
    // If it is the store that was away, the coordinator deserves its patience afresh.
    const Time asked = now();
    co_await ledger_.replica.catch_up();
    if (has_beaten()) co_return;
    if (now() - asked > kPulse &&
        co_await ledger_.replica.changed().until(has_beaten, now() + kPatience)) {
      co_return;
    }
  }
  const store::Outcome outcome = co_await ledger_.etcd.transact(std::move(transaction));
  co_await ledger_.replica.reach(outcome.revision);
  if (term()) spdlog::info("elected coordinator, term {}", static_cast<Revision>(*term()));
}

}  // namespace gangway::ledger
