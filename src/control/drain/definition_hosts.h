// Chooses the host to which a shut-off domain's definition goes. Loop only.
#pragma once

#include "control/drain/definitions.h"
#include "control/plan/planned_files.h"

namespace gangway::control {

// What a dry run has given to the hosts so far. It begins with the names of the running domains.
struct PlannedDomains {
  PlannedNames names;
  PlannedFiles files;
  const PlannedNames running = names;
};

// The hosts on which it could be started now. Those with most memory to spare come first.
std::vector<std::string> hosts_for(const ClusterView& cluster, const proto::DrainRecord& drain,
                                   const proto::GuestDefinition& guest,
                                   const Definitions::Given& given, const Names& failed);

// The first of them that can take it, which is noted in `given`, and for a dry run in `planned`.
// Throws Error::kInvalid if none can, and Error::kUnknown if one has not said.
Task<std::string> choose_host(ClusterView& cluster, std::vector<std::string> hosts,
                              proto::GuestDefinition guest, Definitions::Given& given,
                              PlannedDomains* planned = nullptr);

}  // namespace gangway::control
