#pragma once

#include "transfer/page_placer.h"

namespace gangway::transfer {

struct PulledFrame {
  std::vector<std::pair<WrittenPages, PulledSize>> parts;  // for PagePlacer::record()
  IndexList lacking_bases;                                 // as in DecodedPull
};

// Makes one pull, and writes the reply's pages into the sink. `again` is for pages that lacked
// their bases. Loop only.
Task<PulledFrame> pull_and_write(Destination& destination, const OfferRequest& offer,
                                 const IndexList& which, vault::Origin origin, bool again);

}  // namespace gangway::transfer
