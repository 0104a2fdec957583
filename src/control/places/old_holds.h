// The store's part of the upgrade from protocol 8 and earlier. Loop only.
//
// Those had no holds. A place listed the names for which it was cordoned, one of which stood for
// all rolls, and each roll kept its hosts' boots. They had no table of requests either: an id was
// in a drain's own id, in an event, or in a roll.
#pragma once

#include "control/state/leader_term.h"

namespace gangway::control {

// Gives each old cordon its holds. One that an unreadable roll may have is left for a later call.
// Until then it stays cordoned, and nothing can change it.
Task<> convert_old_cordons(const Records& records, LeaderTerm& term);

// Does that, and stores the ids of the old requests. Returns once it is done, or the term is over.
Task<> convert_old_holds(const Records& records, LeaderTerm& term);

}  // namespace gangway::control
