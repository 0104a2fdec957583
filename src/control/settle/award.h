// Carries out what decide() has awarded. Loop only.
#pragma once

#include "control/settle/facts.h"

namespace gangway::control {

// Throws Error::kConflict while hosts dispute the store.
void require_trusted_store(const ledger::Ledger& ledger);

// Has the hosts try all that they will have to do. It changes nothing, and throws their refusal.
Task<> check_with_hosts(ClusterView& cluster, const Settlement& settlement, const Award& award);

// Writes all verdicts in one transaction. Throws Error::kUnknown if a move has changed, or a host
// has rebooted, since the survey.
Task<> write_award(ClusterView& cluster, const Settlement& settlement, const Award& award);

}  // namespace gangway::control
