#pragma once

#include "control/state/records.h"
#include "proto/doctor.pb.h"

namespace gangway::control {

// One finding for each host or rack that has guests which their group wants apart. No drain brings
// that about, but `virsh`, a new label or a new rule can.
std::vector<proto::Finding> find_broken_rules(const Records& records);

}  // namespace gangway::control
