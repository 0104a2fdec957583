// Chooses the host on which a lost guest is started again. Loop only.
#pragma once

#include "control/controllers/fencing.h"
#include "ledger/rules/restarts.h"

namespace gangway::control {

struct HostChoice {
  bool own = true;
  bool others = true;
  bool has_waited = false;  // then a drain's `to` no longer counts, nor its own host's cordon
};

// Empty if no host suits. One that has just failed to start the guest comes last.
std::string choose_host(const ClusterView& cluster, const Fencing& fencing,
                        const proto::GuestRecord& guest, ledger::Start start, HostChoice choice);

// For a domain that no host suits. It completes "it waits for".
std::string awaited_host(const ClusterView& cluster, const proto::GuestRecord& domain);

}  // namespace gangway::control
