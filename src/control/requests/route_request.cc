#include "control/requests/route_request.h"

#include "control/requests/drain_request.h"
#include "control/requests/guest_state.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using ledger::Route;
using proto::DrainRecord;
using Routes = std::map<std::string, std::string>;  // each guest's destination

constexpr size_t kMaxRoutes = 2500;  // they go into the drain's record, beside its summary

Routes routes_of_move(const Records& records, const api::DrainRequest& request) {
  if (request.to_size() != 1)
    throw Error(Error::kInvalid, "name one rack or host to which the guests are to move");
  const std::string& place = request.to(0);
  check_place(records, place);
  Routes routes;
  bool all_are_there = true;
  for (const std::string& name : request.guests()) {
    all_are_there &= records.is_in(place, existing(records, name).owner());
    routes[name] = place;
  }
  const auto is_cordoned = [&](const std::string& host) { return records.cordoned(host); };
  if (!all_are_there && std::ranges::all_of(records.hosts_at(place), is_cordoned))
    throw Error(Error::kConflict, "{} is cordoned; `gangway uncordon` lets it take guests", place);
  return routes;
}

// The drains that have emptied any of the place since it was cordoned, or else the last that did.
// A drain that was repeated has often moved little or nothing. Oldest first.
std::vector<std::string> last_drains_of(const Records& records, const std::string& place) {
  std::multimap<int64_t, std::string> by_start;
  const Names hosts = records.hosts_at(place);
  for (const auto& [id, stored] : records.ledger.drains.all()) {
    const auto is_covered = [&](auto& host) { return records.covers(stored.record, host); };
    if (std::ranges::any_of(hosts, is_covered)) by_start.emplace(stored.record.started_after(), id);
  }
  if (by_start.empty()) {
    throw Error(Error::kNotFound,
                "no drain of {} is kept, so its guests are not known; leave out --return, and see "
                "`gangway vm move`",
                place);
  }
  const int64_t last = by_start.rbegin()->first;
  const int64_t cordoned = records.place(place).cordoned_after();
  std::vector<std::string> drains;
  for (const auto& [start, id] : by_start) {
    if (start == last || (cordoned != 0 && start >= cordoned)) drains.push_back(id);
  }
  return drains;
}

// Another domain may have taken the name, or have given it up.
std::string present_name(const Records& records, const proto::MoveRecord& move) {
  if (!move.has_domain()) return move.guest();
  const proto::LibvirtDomain& domain = move.domain().definition().libvirt();
  const std::string unique = ledger::unique_name(domain);
  for (const std::string& name : {move.guest(), domain.name(), unique}) {
    const proto::GuestRecord* guest = records.guest(name);
    if (guest != nullptr && guest->definition().libvirt().uuid() == domain.uuid()) return name;
  }
  return records.guest(move.guest()) == nullptr ? move.guest() : unique;
}

Routes routes_of_return(const Records& records, const Names& places) {
  Routes routes;
  for (const std::string& place : places) {
    for (const std::string& drain : last_drains_of(records, place)) {
      if (records.unreadable_moves_of(drain) > 0)
        throw Error(Error::kCorrupt, "a record of drain {} is unreadable; see docs/store.md",
                    drain);
      routes.merge(guests_taken_from(records, place, drain));
    }
  }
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

Routes guests_taken_from(const Records& records, const std::string& place,
                         const std::string& drain) {
  Routes homes;
  for (const std::string& name : records.moves_of(drain)) {
    const proto::MoveRecord& move = *records.ledger.moves.find(name);
    if (move.handed_over_unix_ms() != 0 && records.is_in(place, move.source()))
      homes.try_emplace(present_name(records, move), move.source());
  }
  return homes;
}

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
  for (const auto& [name, destination] : routes) {
    Route& route = *drain.add_routes();
    route.set_guest(name);
    route.set_destination(destination);
    const proto::GuestRecord* guest = records.guest(name);
    if (guest != nullptr && !records.is_in(destination, guest->owner()))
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
    if (is_routed(draft) && open.kind() == draft.kind() && !is_ending &&
        std::ranges::equal(open.targets(), draft.targets()) &&
        std::ranges::includes(open.routes(), draft.routes(), {}, &Route::guest, &Route::guest)) {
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
