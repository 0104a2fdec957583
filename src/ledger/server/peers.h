#pragma once

#include "ledger/server/ledger.h"
#include "net/identity.h"

namespace gangway::ledger {

// Throws if the store may lack a host, since the caller takes the list for the whole fleet.
Task<proto::Peers> list_peers(Ledger& ledger, const proto::ListPeers&, const net::Identity&);

}  // namespace gangway::ledger
