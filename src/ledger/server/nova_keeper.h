#pragma once

#include "ledger/server/ledger.h"
#include "net/identity.h"

namespace gangway::ledger {

// What has become of the guest of one of Nova's migrations, by the cache. It reads all moves.
proto::NovaKeeper keeper_of(const Ledger& ledger, const proto::NovaMigration& migration);

Task<proto::NovaKeeper> nova_keeper(Ledger& ledger, const proto::AskNovaKeeper& request,
                                    const net::Identity& caller);

}  // namespace gangway::ledger
