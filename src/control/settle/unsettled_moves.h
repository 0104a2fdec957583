// Finds what `gangway vm settle` may decide about a domain. Loop only.
#pragma once

#include "control/fleet/holders.h"
#include "control/settle/decision.h"

namespace gangway::control {

struct UnsettledMove {
  using Kind = SettleFacts::Move::Kind;
  Kind kind;
  proto::MoveRecord record;  // if kUncommitted, as if the domain had been returned to its source
  etcd::Revision revision;   // of the guest's record if kUncommitted, and otherwise of the move's
};

// The domain that an administrator means by that name. Throws if there is none, or are several.
std::string uuid_to_settle(const ClusterView& cluster, const std::string& name);

// By UUID: the moves whose keeper an administrator may name. A verdict is among them only while
// ledger::is_keeper_fenced().
std::map<std::string, std::vector<UnsettledMove>> find_unsettled(const ClusterView& cluster,
                                                                 const HostSurvey& survey);

}  // namespace gangway::control
