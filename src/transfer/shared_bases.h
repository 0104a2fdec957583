#pragma once

#include "transfer/destination.h"
#include "transfer/page_codec.h"

namespace gangway::transfer {

// Gets the bases that a valid layout names in other guests, from this host or from their holders.
// Nothing if one is missing. Loop only.
//
// Those pages have arrived, so a holder answers without waiting for any page. That keeps waits from
// forming a circle, although neighbours may be waiting for the pull that needs these bases.
Task<std::optional<SharedBases>> fetch_shared_bases(Destination& destination,
                                                    const proto::Pulled& pulled, Priority priority);

}  // namespace gangway::transfer
