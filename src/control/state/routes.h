// What differs in a drain that moves chosen guests to chosen places, and empties nothing.
#pragma once

#include "control/state/records.h"
#include "ledger/rules/routes.h"
#include "proto/api.pb.h"

namespace gangway::control {

using Routes = std::vector<ledger::Route>;  // sorted by guest

inline ledger::Route route_to(const std::string& destination, const std::string& guest) {
  ledger::Route route;
  route.set_guest(guest);
  route.set_destination(destination);
  return route;
}

inline bool is_routed(const proto::DrainRecord& drain) {
  return drain.kind() != proto::DrainRecord::EMPTY_PLACES;
}

// Whether the host is cordoned once this drain has started. A dry run has changed no cordon yet.
bool will_be_cordoned(const Records& records, const proto::DrainRecord& drain,
                      const std::string& host);

// What the drain is about, as in api::Drain::places: the places that it empties, the first few
// guests that it moves, or the places to which it returns them.
std::vector<std::string> subjects_of(const proto::DrainRecord& drain);

// The racks and hosts that its request named as destinations; none if any will do.
const google::protobuf::RepeatedPtrField<std::string>& destinations_of(
    const proto::DrainRecord& drain);

}  // namespace gangway::control
