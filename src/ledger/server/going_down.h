#pragma once

#include "ledger/server/ledger.h"
#include "net/router.h"

namespace gangway::ledger {

// Answers proto::AskGoingDown, from the holds of the caller's rack. Loop only.
Task<proto::GoingDown> going_down(Ledger& ledger, const proto::AskGoingDown& request,
                                  const net::Identity& caller);

}  // namespace gangway::ledger
