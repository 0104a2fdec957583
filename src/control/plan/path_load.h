// What one planned move costs its two hosts.
#pragma once

#include "control/plan/host_load.h"
#include "control/plan/survey.h"

namespace gangway::control {

struct PlannedPath {
  const std::string& source;
  const std::string& destination;
  const proto::GuestDefinition& guest;
  bool is_domain;
  double core_bytes, work;
};
HostLoad::Move load_of(const ClusterView& cluster, const Survey& survey,
                       const proto::DrainRecord& drain, const PlannedPath& path);

}  // namespace gangway::control
