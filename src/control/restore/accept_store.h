// `gangway store accept`. Its steps are in such an order that the store decides nothing until all
// that may be false is gone, and a request that was interrupted can be repeated.
#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

// coordinator.h has the rules for every call.
Task<api::AcceptedStore> accept_store(Coordinator& coordinator, api::AcceptStore request,
                                      std::string actor);

}  // namespace gangway::control
