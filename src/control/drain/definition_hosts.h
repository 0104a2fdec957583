// Says which hosts have room for a shut-off domain. Loop only.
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

// Books its local files there. Throws Error::kInvalid if they do not fit beside the others, and
// Error::kUnknown if the host does not say.
Task<> require_room(ClusterView& cluster, std::string host, const proto::GuestDefinition& guest,
                    PlannedDomains& planned);

}  // namespace gangway::control
