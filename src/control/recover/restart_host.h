// Chooses the host on which a lost emulated guest is started again. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "ledger/rules/restarts.h"

namespace gangway::control {

struct HostChoice {
  bool has_waited = false;  // then a drain's `to` no longer counts, nor its own host's cordon
  std::vector<std::string> failed;  // the hosts that could not start it, the latest last
};

// Empty if no host suits. Those that have failed come last, and then take turns.
std::string choose_host(const ClusterView& cluster, const proto::GuestRecord& guest,
                        ledger::Start start, const HostChoice& choice);

}  // namespace gangway::control
