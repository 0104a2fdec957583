// Counts a gang's resends into this rack.
//
// A host that pulls a page after a failure cannot always know whether the page has crossed before.
// The records of core transfers do know (core_transfer_log.h). The leader's host lists their
// frames, chooses one host for each, and adds those that only a source knows of. Then the hosts
// divide the fingerprints among them, and each counts those that crossed in several frames.
#pragma once

#include "dedup/core_transfer_log.h"
#include "dedup/rack_peers.h"
#include "rack/member.h"

namespace gangway::dedup {

// Chunks of local files are in their sources' records too, and are counted apart from pages.
constexpr vault::Origin kOriginOfChunks{0xff};

// The whole count, for the leader's host. It adds to `record`, which is that host's, what the
// sources know and no live host of this rack does.
Task<proto::ResendCount> count_resends(rack::Member& member, RackPeers& peers,
                                       CoreTransferLog& record, proto::CountResends request);

// Any host's part of it.
Task<proto::ResendCount> count_part(RackPeers& peers, const proto::CountPart& request);

}  // namespace gangway::dedup
