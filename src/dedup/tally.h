// Counts a gang's resends into this rack.
//
// Whoever pulls a page after a failure cannot always know whether it had crossed before. The record
// of crossings does (crossings.h). First one host completes the rack's record from the sources'.
// Then the hosts divide the names among them, and each counts those that crossed in several frames.
#pragma once

#include "dedup/crossings.h"
#include "dedup/neighbours.h"

namespace gangway::dedup {

// Adds to `record` what the sources know and no live host of this rack does. Returns the moves
// whose sources answered for them.
Task<proto::TallyReply> recall(rack::Member& member, Neighbours& neighbours, Crossings& record,
                               proto::Tally request);

// This host's part of the count.
Task<proto::TallyReply> tally(Neighbours& neighbours, std::string gang);

}  // namespace gangway::dedup
