// `gangway vm settle`. It asks every host, checks everything, and then writes one transaction,
// which the hosts carry out: see proto::Verdict::Award. So a refusal has changed nothing, and an
// interrupted request still ends. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "control/settle/decision.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Returns once the domain can be started on that host, and the other ends that answer have
// undefined it. Throws Error::kConflict if another host may run it or could start it.
Task<api::SettledVm> settle_domain(ClusterView& cluster, api::SettleVm request, PausedCopy paused,
                                   std::string actor);
Task<api::SettledVms> settle_unknown_moves(ClusterView& cluster, api::SettleAllVms request,
                                           std::string actor);

}  // namespace gangway::control
