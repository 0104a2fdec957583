// The requests of `gangway vm move` and `gangway uncordon --return`.
#pragma once

#include "control/state/routes.h"

namespace gangway::control {

// The guests that a drain has moved out of a place, by their present names, with the host of each.
std::map<std::string, std::string> guests_taken_from(const Records& records,
                                                     const std::string& place,
                                                     const std::string& drain);

// Whether the drain has moved guests that a present cordon or an open roll may yet bring back.
bool awaits_return(const Records& records, const proto::DrainRecord& drain);

// Gives a new drain its kind, its routes, and the racks that it may enter. The hosts must have
// listed their domains. Throws if the request cannot be carried out.
void add_routes(const Records& records, const api::DrainRequest& request,
                proto::DrainRecord& drain);

// The open drain that has all the routes of the draft, if there is one. Throws Error::kConflict if
// the draft and another open drain, of which at least one has routes, would move the same guest.
const proto::DrainRecord* same_routes(const Records& records, const proto::DrainRecord& draft);

// The drains which show that a guest has gone home past a place where a kept drain found it parked.
// Without them, a return to that place would take the guest.
Names drains_that_show_returns(const Records& records);

}  // namespace gangway::control
