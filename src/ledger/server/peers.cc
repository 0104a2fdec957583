#include "ledger/server/peers.h"

namespace gangway::ledger {

Task<proto::Peers> list_peers(Ledger& ledger, const proto::ListPeers&, const net::Identity&) {
  co_await ledger.cache.catch_up();
  if (ledger.awaits_former_hosts())
    throw Error(Error::kUnknown, "the store awaits hosts that only the lost store knew");
  proto::Peers peers;
  for (const auto& [name, stored] : ledger.hosts.all()) {
    proto::Peers::Host& host = *peers.add_hosts();
    host.set_name(name);
    host.set_address(stored.record.address());
  }
  co_return peers;
}

}  // namespace gangway::ledger
