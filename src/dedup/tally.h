#pragma once

#include "dedup/neighbours.h"

namespace gangway::dedup {

// This host's part of the count of a gang's resends.
//
// Whoever pulls a page after a failure cannot always know whether it had crossed before. The logs
// do: every frame says how its pages came, and a dead host's frames are on its mirror. So the hosts
// divide the names among them, and each counts those that lie in more than one frame that crossed.
Task<proto::TallyReply> tally(Neighbours& neighbours, std::string gang, uint64_t view);

}  // namespace gangway::dedup
