#pragma once

#include "drain/records.h"
#include "ledger/election.h"
#include "net/network.h"

namespace gangway::drain {

// A coordinator can have the store, and so keep its pulse, and yet have lost its way to the racks.
// It cannot tell that from racks that are off, so it does not resign: it says in the ledger which
// leads are silent, and this takes the office from it if more leads answer here than there. Racks
// that nobody can reach thus cause no elections. Never returns. Loop only.
Task<> understudy(net::Network& network, Records& records, ledger::Election& election);

}  // namespace gangway::drain
