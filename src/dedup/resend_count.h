// Counts a gang's resends into this rack.
//
// A host that pulls a page after a failure cannot always know whether the page has crossed before.
// The records of core transfers do know (core_transfer_log.h). First, one host completes the rack's
// records from the sources' records. Then the hosts divide the fingerprints among them, and each
// counts those that crossed in several frames.
#pragma once

#include "dedup/core_transfer_log.h"
#include "dedup/rack_peers.h"
#include "rack/member.h"

namespace gangway::dedup {

// Chunks of local files are in their sources' records too, and are counted apart from pages.
constexpr vault::Origin kOriginOfChunks{0xff};

// Adds to `record` what the sources know and no live host of this rack does. Returns the moves
// whose sources answered for them.
Task<proto::ResendCount> merge_source_logs(rack::Member& member, RackPeers& peers,
                                           CoreTransferLog& record, proto::CountResends request);

// This host's part of the count.
Task<proto::ResendCount> count_resends(RackPeers& peers, std::string gang);

}  // namespace gangway::dedup
