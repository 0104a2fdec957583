#pragma once

#include "control/records.h"
#include "ledger/server/election.h"
#include "net/network.h"

namespace gangway::control {

// Replaces a coordinator that can reach the store but not the racks. That coordinator cannot tell
// its state from racks that are off, so it does not resign. It only writes to the ledger which
// racks' leaders are silent. This host takes over if more of them answer here. A rack that no host
// can reach therefore causes no election. Never returns. Loop only.
Task<> stand_by(net::Network& network, Records& records, ledger::Election& election);

}  // namespace gangway::control
