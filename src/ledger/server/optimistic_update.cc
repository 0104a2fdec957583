#include "ledger/server/optimistic_update.h"

namespace gangway::ledger {
namespace {

// Each failure means that somebody else's change went through.
constexpr int kMaxTries = 16;

}  // namespace

Task<Revision> OptimisticUpdate::run(Lineage& lineage,
                                     std::function<void(OptimisticUpdate&)> decide) {
  OptimisticUpdate update;
  for (int tries = 0; tries < kMaxTries; ++tries) {
    update.guessed_ = false;
    decide(update);
    const bool writes = !update.transaction.writes.empty();
    if (!writes && !update.guessed_) co_return 0;
    etcd::Outcome outcome = co_await lineage.transact(std::exchange(update.transaction, {}));
    if (outcome.succeeded) co_return writes ? outcome.revision : 0;
    update.found_ = std::move(outcome.found);
  }
  throw Error(Error::kUnknown, "changing the ledger: its records keep changing");
}

}  // namespace gangway::ledger
