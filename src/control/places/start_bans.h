// Tells a rack's hosts when to ask the ledger whether domains may start: see
// agent/domains/start_ban.h. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Call it once the rack's hold says that a command may be running. Returns why a domain
// could still be started there, or an empty text.
Task<std::string> ban_starts(ClusterView& cluster, std::string rack);

Names banned_hosts(const Records& records, const std::string& roll);  // by that roll's holds
// Call it after a roll's holds have changed, with the hosts that they banned before. A host that
// does not hear of it asks by itself later.
Task<> lift_start_bans(ClusterView& cluster, std::string roll, Names banned);

}  // namespace gangway::control
