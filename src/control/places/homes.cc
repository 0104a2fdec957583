#include "control/places/homes.h"

#include "control/places/drain_request.h"
#include "control/places/rack_steps.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;

constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

// The revisions at which the place's own latest cordon began and ended.
std::pair<int64_t, int64_t> latest_cordon(const Records& records, const std::string& name) {
  const proto::PlaceRecord& place = records.place(name);
  const int64_t began = place.cordoned_after();
  if (place.cordoned()) return {began, kNever};
  const auto end = std::ranges::upper_bound(place.reopened_after(), began);
  if (end != place.reopened_after().end()) return {began, *end};
  return {began, began == 0 ? 0 : records.ledger.places.revision(name)};
}

// The revisions at which the place's present cordon, or else its last, began and ended. They are 0
// if it has had none. A host's cordon and its rack's are one if they overlap.
std::pair<int64_t, int64_t> last_cordon(const Records& records, const std::string& place) {
  const auto own = latest_cordon(records, place);
  const auto racks = latest_cordon(records, records.rack_of(place));
  const auto [earlier, later] = std::minmax(own, racks);
  if (earlier.second <= later.first) return later;
  return {earlier.first, std::max(earlier.second, later.second)};
}

int64_t cordon_began(const Records& records, const std::string& place) {
  return last_cordon(records, place).first;
}

// A revision by which the cordon had ended under which this drain emptied the place.
int64_t cordon_ended(const Records& records, const std::string& place, const DrainRecord& drain) {
  const proto::PlaceRecord& record = records.place(place);
  const auto stored = std::ranges::upper_bound(record.reopened_after(), drain.started_after());
  const int64_t end = stored == record.reopened_after().end() ? kNever : *stored;
  // Protocol 7 stored no end, but the record's later changes are bounds for it.
  if (record.cordoned_after() > drain.started_after())
    return std::min(end, record.cordoned_after());
  return record.cordoned() ? end : std::min(end, records.ledger.places.revision(place));
}

// The drains of a roll that has yet to finish this rack. They outlast an uncordon.
Names drains_of_open_roll(const Records& records, const std::string& name) {
  records.rolls.require_readable_if(
      [&](const api::Roll& roll) { return is_open(roll) && has(roll.request().racks(), name); });
  Names drains;
  for (const auto& [id, stored] : records.rolls.readable()) {
    for (const api::Roll::Rack& rack : stored.record.racks()) {
      if (!is_open(stored.record) || rack.name() != name || rack.step() == api::Roll::Rack::DONE)
        continue;
      drains.insert(rack.drains().begin(), rack.drains().end());
      drains.insert(rack.drain());
    }
  }
  return drains;
}

// The drains that have emptied any of the place under its cordon, or for its roll. A rack that was
// never cordoned has the last drain of any of its hosts.
Names last_drains_of(const Records& records, const std::string& place) {
  std::multimap<int64_t, std::string> by_start;
  const Names hosts = records.hosts_at(place);
  for (const auto& [id, stored] : records.ledger.drains.readable()) {
    const auto is_covered = [&](auto& host) { return records.covers(stored.record, host); };
    if (std::ranges::any_of(hosts, is_covered)) by_start.emplace(stored.record.started_after(), id);
  }
  const int64_t began = cordon_began(records, place);
  const Names of_roll = drains_of_open_roll(records, place);
  Names drains;
  for (const auto& [start, id] : by_start) {
    if (start >= (began != 0 ? began : by_start.rbegin()->first) || of_roll.contains(id))
      drains.insert(id);
  }
  return drains;
}

// Those of them that show that the cordon's drains are kept. A host's own later drain does not.
Names drains_in_cordon(const Records& records, const std::string& place) {
  const int64_t ended = last_cordon(records, place).second;
  const Names of_roll = drains_of_open_roll(records, place);
  Names drains = last_drains_of(records, place);
  std::erase_if(drains, [&](const std::string& id) {
    return ended != 0 && records.ledger.drains.find(id)->started_after() > ended &&
           !of_roll.contains(id);
  });
  return drains;
}

// The hosts whose last cordon began before the store was accepted, or may continue one that the
// store has lost. That is each host's first one, unless it has been reopened or had a return since.
Names hosts_with_lost_cordon(const Records& records, const std::string& place, int64_t accepted) {
  const int64_t began = cordon_began(records, place);
  if (began == 0 || accepted == 0) return {};
  Names hosts = records.hosts_at(place);
  if (began < accepted) return hosts;
  // A roll owes a rack that it has found in service only the guests that it took. A doubt would
  // stop the first roll after a restore at each rack.
  for (const std::string& drain : drains_of_open_roll(records, place)) {
    if (!guests_taken_from(records, place, drain).empty()) return {};
  }
  const auto is_between = [&](int64_t at) { return accepted <= at && at < began; };
  Names reopened;
  for (const auto& [name, stored] : records.ledger.places.readable()) {
    if (std::ranges::any_of(stored.record.reopened_after(), is_between)) reopened.insert(name);
  }
  for (const auto& [id, stored] : records.ledger.drains.readable()) {
    const DrainRecord& drain = stored.record;
    if (drain.kind() == DrainRecord::RETURN_GUESTS && is_between(drain.started_after()))
      reopened.insert(drain.targets().begin(), drain.targets().end());
  }
  std::erase_if(hosts, [&](const std::string& host) {
    return reopened.contains(host) || reopened.contains(records.rack_of(host));
  });
  return hosts;
}

// A backup lacks the moves that came after it. That does no harm to a return if the backup has each
// host as emptied, under a cordon that had not ended.
bool may_have_lost_moves(const Records& records, const std::string& place, const Names& drains) {
  const int64_t accepted = records.ledger.former.revision(ledger::kAcceptedAt);
  Names in_doubt = hosts_with_lost_cordon(records, place, accepted);
  Names emptied;
  for (const std::string& id : drains) {
    const auto& [drain, revision] = records.ledger.drains.readable().at(id);
    for (const std::string& each : drain.places()) {
      if (drain.started_after() >= accepted) continue;
      const bool is_whole = drain.result() == DrainRecord::DRAINED && revision < accepted &&
                            cordon_ended(records, each, drain) > accepted;
      (is_whole ? emptied : in_doubt).merge(records.hosts_at(each));
    }
  }
  return std::ranges::any_of(records.hosts_at(place), [&](const std::string& host) {
    return in_doubt.contains(host) && !emptied.contains(host);
  });
}

// The drain's moves that have handed a guest over, whether or not they have been decided since.
std::vector<const proto::MoveRecord*> handovers_of(const Records& records, const std::string& id) {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : records.moves_of(id)) {
    const proto::MoveRecord* move = records.ledger.moves.find(name);
    if (move->handed_over_unix_ms() != 0) moves.push_back(move);
  }
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *records.ledger.guests.find(name);
    if (guest.uncommitted().move().gang() == id && !guest.definition().libvirt().is_shut_off())
      moves.push_back(&guest.uncommitted().move());
  }
  return moves;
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

// Whether the move's drain emptied a rack or host that has both its source and this host.
bool has_left_place_of(const Records& records, const proto::MoveRecord& move,
                       const std::string& host) {
  return std::ranges::any_of(records.ledger.drains.find(move.gang())->places(), [&](auto& place) {
    return records.is_in(place, move.source()) && records.is_in(place, host);
  });
}

using Trail = std::vector<const proto::MoveRecord*>;

// Skips a move, and the later ones that found its guest only parked: a place that it had left was
// still cordoned as their drains began. Any other drain has taken it from a new home.
Trail::iterator end_of_absence(const Records& records, Trail::iterator move, Trail::iterator end) {
  int64_t parked_until = 0;
  for (const auto first = move; move != end; ++move) {
    const DrainRecord& drain = *records.ledger.drains.find((*move)->gang());
    if (move != first && drain.started_after() >= parked_until) break;
    for (const std::string& place : drain.places()) {
      if (records.is_in(place, (*move)->source()))
        parked_until = std::max(parked_until, cordon_ended(records, place, drain));
    }
  }
  return move;
}

struct Trails {
  // For each guest, the moves that have drained it and that have not been undone. Oldest first, so
  // the first left its home.
  std::map<std::string, Trail> moves;
  Names proofs;  // as in drains_that_show_returns()
};

// A return to a place undoes all moves since the guest was drained from it. A `vm move` undoes
// those of that absence.
Trails trails(const Records& records) {
  std::multimap<std::pair<int64_t, int64_t>, const proto::MoveRecord*> moves;
  for (const auto& [id, stored] : records.ledger.drains.readable()) {
    for (const proto::MoveRecord* move : handovers_of(records, id))
      moves.emplace(std::pair(stored.record.started_after(), move->handed_over_unix_ms()), move);
  }
  Trails found;
  for (const auto& entry : moves) {
    const proto::MoveRecord* move = entry.second;
    auto& trail = found.moves[present_name(records, *move)];
    const DrainRecord& drain = *records.ledger.drains.find(move->gang());
    if (!is_routed(drain)) trail.push_back(move);
    if (!is_routed(drain) || move->outcome() != proto::MoveRecord::COMMITTED) continue;
    const bool returns = drain.kind() == DrainRecord::RETURN_GUESTS;
    const auto left = std::find_if(trail.rbegin(), trail.rend(), [&](const auto* each) {
      return returns ? each->source() == move->destination()
                     : has_left_place_of(records, *each, move->destination());
    });
    if (left == trail.rend() && !returns) continue;
    if (left != trail.rbegin()) {
      found.proofs.insert(move->gang());
      if (!returns) found.proofs.insert((*left)->gang());
    }
    const auto first = left == trail.rend() ? trail.begin() : std::prev(left.base());
    trail.erase(first, returns ? trail.end() : end_of_absence(records, first, trail.end()));
  }
  return found;
}

// Throws if a drain that has made such a move is unreadable. The guests' homes depend on it.
void require_drains_of(const Records& records, const auto& is_meant) {
  for (const auto& [id, entry] : records.ledger.drains.unreadable()) {
    for (const std::string& name : records.moves_of(id)) {
      if (is_meant(*records.ledger.moves.find(name))) records.ledger.drains.require_readable(id);
    }
  }
}

}  // namespace

Routes routes_of_return(const Records& records, const Names& places) {
  require_drains_of(records, [&](const proto::MoveRecord& move) {
    return places.contains(move.source()) || places.contains(records.rack_of(move.source()));
  });
  std::map<std::string, Names> homes;  // by drain
  Routes routes;
  for (const std::string& place : places) {
    check_place(records, place);
    const Names drains = last_drains_of(records, place);
    if (drains_in_cordon(records, place).empty()) {
      throw Error(Error::kNotFound,
                  "no drain of {} is kept from its last cordon, so its guests are not known; leave "
                  "out --return, and see `gangway vm move`",
                  place);
    }
    if (may_have_lost_moves(records, place, drains)) routes.push_back(route_to(place, ""));
    for (const std::string& drain : drains) {
      if (records.unreadable_moves_of(drain) > 0)
        throw Error(Error::kCorrupt, "a record of drain {} is unreadable; see docs/store.md",
                    drain);
      homes[drain].merge(records.hosts_at(place));
    }
  }
  // Where a guest returns to that this move took away, or an empty text. If its host has been
  // forgotten, that is the rack which was drained. No record says which of several, so its route
  // then leads to that host, and the return names it as one that stays away.
  const auto home_of = [&](const proto::MoveRecord* move) -> std::string {
    if (value_at(homes, move->gang()).contains(move->source())) return move->source();
    const auto& drained = records.ledger.drains.find(move->gang())->places();
    const auto is_returned = [&](const std::string& place) {
      return places.contains(place) && records.racks().contains(place);
    };
    if (!homes.contains(move->gang()) || records.ledger.hosts.revision(move->source()) != 0 ||
        has(drained, move->source()) || std::ranges::none_of(drained, is_returned))
      return "";
    return drained.size() == 1 ? drained[0] : move->source();
  };
  const auto left_home = [&](const proto::MoveRecord* move) { return !home_of(move).empty(); };
  Names guests;
  for (const auto& [guest, trail] : trails(records).moves) {
    const auto first = std::ranges::find_if(trail, left_home);
    if (first == trail.end()) continue;
    guests.insert(guest);
    routes.push_back(route_to(home_of(*first), guest));
    routes.back().set_uuid((*first)->domain().definition().libvirt().uuid());
  }
  require_drains_of(records, [&](const proto::MoveRecord& move) {
    return guests.contains(present_name(records, move));
  });
  return routes;
}

ReturnNeeds::ReturnNeeds(const Records& records) : records_(records) {
  Trails found = trails(records);
  needed_ = std::move(found.proofs);
  for (const auto& [guest, trail] : found.moves) {
    for (const proto::MoveRecord* move : trail) with_guests_away_.insert(move->gang());
  }
  std::map<std::string, const DrainRecord*> last_returns;  // by place
  for (const auto& [id, stored] : records.ledger.drains.readable()) {
    if (stored.record.kind() != DrainRecord::RETURN_GUESTS) continue;
    for (const std::string& place : stored.record.targets()) {
      const DrainRecord*& last = last_returns[place];
      if (last == nullptr || last->started_after() < stored.record.started_after())
        last = &stored.record;
    }
  }
  for (const auto& [place, last] : last_returns) {
    if (last->result() == DrainRecord::DRAINED ||
        cordon_began(records, place) > last->started_after())
      continue;
    for (const std::string& id : last_drains_of(records, place)) {
      if (with_guests_away_.contains(id)) needed_.insert({id, last->gang().id()});
    }
  }
}

bool ReturnNeeds::needs(const std::string& drain) const { return needed_.contains(drain); }

Names ReturnNeeds::must_go_with(const std::string& drain) const {
  Names group{drain};
  for (std::vector<std::string> open{drain}; !open.empty();) {
    const std::string id = open.back();
    open.pop_back();
    if (!with_guests_away_.contains(id)) continue;
    for (const std::string& place : records_.ledger.drains.find(id)->places()) {
      const Names others = drains_in_cordon(records_, place);
      for (const std::string& other : others) {
        if (others.contains(id) && group.insert(other).second) open.push_back(other);
      }
    }
  }
  return group;
}

bool awaits_return(const Records& records, const DrainRecord& drain) {
  const std::string& id = drain.gang().id();
  return std::ranges::any_of(drain.places(), [&](const std::string& place) {
    const bool is_held = cordon_ended(records, place, drain) == kNever;
    const bool is_known = records.racks().contains(place) || !records.rack_of(place).empty();
    return is_known && (is_held || drains_of_open_roll(records, place).contains(id)) &&
           !guests_taken_from(records, place, id).empty();
  });
}

std::map<std::string, std::string> guests_taken_from(const Records& records,
                                                     const std::string& place,
                                                     const std::string& drain) {
  std::map<std::string, std::string> homes;
  for (const proto::MoveRecord* move : handovers_of(records, drain)) {
    if (records.is_in(place, move->source()))
      homes.try_emplace(present_name(records, *move), move->source());
  }
  return homes;
}

}  // namespace gangway::control
