// What hosts are asked to do with the test domains of `gangway doctor --trial`. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/doctor.pb.h"

namespace gangway::control {

Task<proto::TrialStepDone> take_trial_step(ClusterView& cluster, std::string host,
                                           proto::TrialStep step);
Task<> remove_trials_from(ClusterView& cluster, std::string host);

// Removes the test domains that an earlier coordinator, or a host that was cut off, has left.
Task<> remove_stray_trials(ClusterView& cluster);

}  // namespace gangway::control
