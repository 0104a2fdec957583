// What the coordinator does by itself for a domain whose host was lost in its move. Loop only.
#pragma once

#include "control/fleet/holders.h"

namespace gangway::control {

// The hosts that keep a domain from going back to its source, when its destination is off. Others
// may have migrated it on to one of them.
Names hosts_against_return(const proto::GuestRecord& guest, const Holders& holders);

// The hosts that keep a rebooted keeper from starting its domain. An administrator who has
// confirmed the keeper off may have put the domain anywhere, so every host must then say that it
// has none. Otherwise only a host that runs it counts, since some of a fleet are always silent.
Names hosts_against_start(const ClusterView& cluster, const proto::MoveRecord& move,
                          const Holders& holders);

// Asks all hosts, and then returns each domain, and lets each keeper start, that no host is
// against.
Task<> recover_lost_domains(ClusterView& cluster);

}  // namespace gangway::control
