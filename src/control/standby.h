#pragma once

#include "control/records.h"
#include "ledger/election.h"
#include "net/network.h"

namespace gangway::control {

// A coordinator can have the store, and so keep its pulse, and yet have lost its way to the racks.
// It cannot tell that from racks that are off, so it does not resign: it says in the ledger which
// leads are silent, and this takes the office from it if more leads answer here than there.
// RackLinks that nobody can reach thus cause no elections. Never returns. Loop only.
Task<> stand_by(net::Network& network, Records& records, ledger::Election& election);

}  // namespace gangway::control
