#pragma once

#include "rack/pacer.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// It outlasts a change of leader, and the timeout of a silent lane.
constexpr Duration kAbortPatience = 20s;

// Refuses further pulls, and waits for the pages that are on their way, until they have stood still
// for `patience`. However a transfer ends, they must arrive first, or they would have to cross the
// core again. Returns whether all have. Loop only.
Task<bool> let_pages_arrive(rack::Member& member, uint64_t order, transfer::PageSender& pages,
                            const net::Connection& destination, rack::Pacer& pacer,
                            Duration patience);

}  // namespace gangway::move
