// The requests of `gangway vm move` and `gangway uncordon --return`.
#pragma once

#include "control/state/routes.h"

namespace gangway::control {

// Gives a new drain its kind, its routes, and the racks that it may enter. The hosts must have
// listed their domains. Throws if the request cannot be carried out.
void add_routes(const Records& records, const api::DrainRequest& request,
                proto::DrainRecord& drain);

// The open drain that has all the routes of the draft, if there is one. Throws Error::kConflict if
// the draft and another open drain, of which at least one has routes, would move the same guest.
const proto::DrainRecord* same_routes(const Records& records, const proto::DrainRecord& draft);

}  // namespace gangway::control
