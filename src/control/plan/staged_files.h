#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

using StagedFiles = std::map<std::string, Names>;  // by guest: their paths

// Asks the hosts on which these guests are staged which of their local files they have. A file may
// have found no room, have been erased, or be newer than the staging. Those of a host that does not
// answer are left out. Loop only.
Task<> find_staged_files(ClusterView& cluster, const proto::DrainRecord& drain,
                         const std::vector<std::string>& guests, Duration timeout,
                         StagedFiles& found);

}  // namespace gangway::control
