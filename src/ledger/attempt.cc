#include "ledger/attempt.h"

namespace gangway::ledger {
namespace {

// Each failure means that somebody else's change went through.
constexpr int kMostTries = 16;

}  // namespace

Task<Revision> Attempt::run(Lineage& lineage, std::function<void(Attempt&)> decide) {
  Attempt attempt;
  for (int tries = 0; tries < kMostTries; ++tries) {
    attempt.guessed_ = false;
    decide(attempt);
    const bool writes = !attempt.transaction.writes.empty();
    if (!writes && !attempt.guessed_) co_return 0;
    etcd::Outcome outcome = co_await lineage.transact(std::exchange(attempt.transaction, {}));
    if (outcome.succeeded) co_return writes ? outcome.revision : 0;
    attempt.found_ = std::move(outcome.found);
  }
  throw Error(Error::kUnknown, "changing the ledger: its records keep changing");
}

}  // namespace gangway::ledger
