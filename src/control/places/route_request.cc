#include "control/places/route_request.h"

#include "control/places/drain_request.h"
#include "control/places/homes.h"
#include "control/recover/guest_state.h"
#include "control/state/cordon_text.h"

namespace gangway::control {
namespace {

using ledger::Route;
using proto::DrainRecord;

constexpr size_t kMaxRoutes = 2500;  // they go into the drain's record, beside its summary

Routes routes_of_move(const Records& records, const api::DrainRequest& request) {
  if (request.to_size() != 1)
    throw Error(Error::kInvalid, "name one rack or host to which the guests are to move");
  const std::string& place = request.to(0);
  check_place(records, place);
  Routes routes;
  bool all_are_there = true;
  for (const std::string& name : Names(request.guests().begin(), request.guests().end())) {
    all_are_there &= records.is_in(place, existing(records, name).owner());
    routes.push_back(route_to(place, name));
  }
  if (const std::string why = why_cordoned(records, place); !all_are_there && !why.empty())
    throw Error(Error::kConflict, "{}; `gangway uncordon` lets it take guests", why);
  return routes;
}

// A guest that the first drain has a route for, and that the second would move too.
std::string contested_guest(const Records& records, const DrainRecord& routed,
                            const DrainRecord& other) {
  for (const Route& route : routed.routes()) {
    const proto::GuestRecord* guest = records.guest(route.guest());
    if (guest != nullptr && guest->owner() == route.source() &&
        records.evicts(other, route.guest(), route.source())) {
      return route.guest();
    }
  }
  return "";
}

}  // namespace

void add_routes(const Records& records, const api::DrainRequest& request, DrainRecord& drain) {
  const bool returns = !request.return_to().empty();
  if (!request.places().empty() || (returns && request.guests_size() + request.to_size() > 0))
    throw Error(Error::kInvalid, "give only one of `places`, `guests` with `to`, and `return_to`");
  const auto& named = returns ? request.return_to() : request.to();
  const Names targets(named.begin(), named.end());
  const Routes routes =
      returns ? routes_of_return(records, targets) : routes_of_move(records, request);
  if (routes.size() > kMaxRoutes) {
    throw Error(Error::kInvalid, "that is {} guests; one command moves at most {}", routes.size(),
                kMaxRoutes);
  }
  drain.set_kind(returns ? DrainRecord::RETURN_GUESTS : DrainRecord::MOVE_GUESTS);
  drain.mutable_targets()->Add(targets.begin(), targets.end());
  drain.mutable_routes()->Add(routes.begin(), routes.end());
  for (Route& route : *drain.mutable_routes()) {
    const proto::GuestRecord* guest = records.guest(route.guest());
    if (guest != nullptr) route.set_uuid(guest->definition().libvirt().uuid());
    if (guest != nullptr && !records.is_in(route.destination(), guest->owner()))
      route.set_source(guest->owner());
  }
  Names racks;
  for (const std::string& place : targets)
    racks.insert(records.racks().contains(place) ? place : records.rack_of(place));
  drain.mutable_to()->Add(racks.begin(), racks.end());
}

const DrainRecord* same_routes(const Records& records, const DrainRecord& draft) {
  for (const std::string& id : records.open_drains()) {
    const DrainRecord& open = *records.ledger.drains.find(id);
    const bool is_ending = open.state() > DrainRecord::PAUSED;
    // A drain moves each guest once, and only from where it found it.
    const auto would_arrive = [&](const Route& route) {
      const proto::GuestRecord* guest = records.guest(route.guest());
      return guest == nullptr || records.is_in(route.destination(), guest->owner()) ||
             records.evicts(open, route.guest(), guest->owner());
    };
    if (is_routed(draft) && open.kind() == draft.kind() && !is_ending &&
        std::ranges::equal(open.targets(), draft.targets()) &&
        std::ranges::includes(open.routes(), draft.routes(), {}, &Route::guest, &Route::guest) &&
        (draft.kind() == DrainRecord::RETURN_GUESTS ||
         std::ranges::all_of(draft.routes(), would_arrive))) {
      return &open;
    }
    std::string guest = contested_guest(records, draft, open);
    if (guest.empty()) guest = contested_guest(records, open, draft);
    if (guest.empty() || open.has_trial()) continue;
    throw Error(is_ending ? Error::kUnknown : Error::kConflict,
                "drain {} is moving {} already; wait for it, or cancel it", id, guest);
  }
  return nullptr;
}

}  // namespace gangway::control
