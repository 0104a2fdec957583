#include "control/state/records.h"

#include <absl/strings/ascii.h>

#include <ranges>

#include "base/names.h"
#include "control/state/settings.h"
#include "ledger/rules/routes.h"

namespace gangway::control {
namespace {

// Debian's Abseil has a string_view of its own.
absl::string_view as_key(std::string_view name) { return {name.data(), name.size()}; }

}  // namespace

std::vector<std::string> Records::answer_keys(const Names& hosts) const {
  std::vector<std::string> keys;
  for (const std::string& name : hosts) {
    if (const proto::HostRecord* host = ledger.hosts.find(name)) keys.push_back(host->answer_key());
  }
  return keys;
}

void Records::stage(etcd::Transaction& to, const std::string& guest, etcd::Revision revision,
                    const ledger::Effect& effect) const {
  ledger.stage(to, guest, revision, effect);
  if (!effect.guest) return;
  for (const std::string& host : ledger::hosts_named_by(*effect.guest)) {
    if (ledger.guests_of(host).contains(guest)) continue;
    // A drain writes to its places as it starts, and expects its own record as it ends.
    Names places = ledger.spellings_of(rack_of(host));
    places.insert(host);
    for (const std::string& place : places)
      ledger.places.expect(to, place, ledger.places.revision(place));
    if (const proto::DrainRecord* drain = drain_of(host)) {
      ledger.drains.put(to, drain->gang().id(), ledger.drains.revision(drain->gang().id()), *drain);
    }
  }
}

const proto::GuestRecord* Records::listed(std::string_view name) const {
  return value_at(listed_, name).get();
}

const proto::GuestRecord* Records::guest(std::string_view name) const {
  const proto::GuestRecord* record = ledger.guests.find(name);
  return record != nullptr || ledger.guests.unreadable().contains(name) ? record : listed(name);
}

Names Records::guests_of(std::string_view host) const {
  Names names = ledger.guests_of(host);
  for (const std::string& name : value_at(listed_on_, as_key(host))) {
    if (guest(name) == listed(name)) names.insert(name);
  }
  return names;
}

std::vector<const proto::GuestRecord*> Records::guests(std::string_view prefix) const {
  const auto part_of = [&](const auto& map) {
    return std::ranges::subrange(map.lower_bound(prefix), map.end()) |
           std::views::take_while([&](const auto& each) { return each.first.starts_with(prefix); });
  };
  std::vector<const proto::GuestRecord*> all;
  for (const auto& [name, stored] : part_of(ledger.guests.readable()))
    all.push_back(&stored.record);
  for (const auto& [name, each] : part_of(listed_)) {
    if (guest(name) == each.get()) all.push_back(each.get());
  }
  return all;
}

const Records::Load& Records::load(std::string_view host) const {
  return value_at(loads_, as_key(host));
}

const Records::Counts& Records::hosts_of_group(const std::string& group) const {
  return value_at(hosts_of_group_, group);
}

const std::string& Records::moving_as(const std::string& uuid) const {
  return value_at(moving_as_, uuid);
}

std::vector<const proto::MoveRecord*> Records::unsettled_on(const std::string& host) const {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : ledger.unsettled_moves_of(host))
    moves.push_back(ledger.moves.find(name));
  return moves;
}

bool Records::has_libvirt(std::string_view host) const {
  return value_at(ledger.hosts.readable(), host).record.has_libvirt();
}

bool Records::may_run_domains(std::string_view host) const {
  const proto::HostRecord* record = ledger.hosts.find(host);
  return record == nullptr || record->has_libvirt() || record->has_unmanaged_libvirt();
}

const Names& Records::hosts_in(std::string_view rack) const { return value_at(racks_, rack); }

const std::string& Records::rack_of(std::string_view host) const {
  return value_at(rack_of_, as_key(host));
}

Names Records::hosts_at(const std::string& place) const {
  Names hosts = hosts_in(place);
  if (rack_of_.contains(place)) hosts.insert(place);
  return hosts;
}

bool Records::is_in(std::string_view place, std::string_view host) const {
  return !place.empty() && (host == place || rack_of(host) == place);
}

Names Records::hosts_in(const proto::DrainRecord& drain) const {
  Names hosts;
  for (const auto& place : drain.places()) hosts.merge(hosts_at(place));
  return hosts;
}

Names Records::sources_of(const proto::DrainRecord& drain) const {
  Names hosts = hosts_in(drain);
  for (const ledger::Route& route : drain.routes()) {
    if (rack_of_.contains(route.source())) hosts.insert(route.source());
  }
  return hosts;
}

std::vector<std::string> Records::guests_in(const proto::DrainRecord& drain) const {
  std::vector<std::string> guests;
  for (const auto& host : sources_of(drain)) {
    for (const auto& name : guests_of(host)) {
      if (guest(name)->owner() == host && evicts(drain, name, host)) guests.push_back(name);
    }
  }
  return guests;
}

bool Records::covers(const proto::DrainRecord& drain, std::string_view host) const {
  return has(drain.places(), host) || has(drain.places(), rack_of(host));
}

bool Records::may_enter(const proto::DrainRecord& drain, std::string_view host) const {
  if (!drain.to().empty() && !has(drain.to(), rack_of(host))) return false;
  return drain.targets().empty() || !drain.routes().empty() ||
         std::ranges::any_of(drain.targets(), [&](auto& place) { return is_in(place, host); });
}

bool Records::evicts(const proto::DrainRecord& drain, std::string_view guest,
                     std::string_view host) const {
  return covers(drain, host) ||
         (ledger::is_routed_from(drain, guest, host) &&
          !commits_.contains(fmt::format("{} {}", drain.gang().id(), guest)));
}

const proto::DrainRecord* Records::drain_of(std::string_view host) const {
  for (const auto& id : open_drains_) {
    if (const auto* drain = ledger.drains.find(id); covers(*drain, host)) return drain;
  }
  return nullptr;
}

const proto::PlaceRecord& Records::place(std::string_view name) const {
  static const proto::PlaceRecord kStrictest = [] {
    proto::PlaceRecord place;
    place.set_cordoned(true);
    place.set_cap_bits_per_second(kMinCap);
    return place;
  }();
  if (ledger.places.unreadable().contains(name)) return kStrictest;
  return value_at(ledger.places.readable(), name).record;
}

Names Records::cordons_of_rack(const std::string& rack) const {
  Names names = ledger.spellings_of(rack);
  std::erase_if(names, [&](const std::string& name) { return !place(name).cordoned(); });
  return names;
}

Names Records::cordons_of(const std::string& host) const {
  Names names = cordons_of_rack(rack_of(host));
  if (place(host).cordoned()) names.insert(host);
  return names;
}

bool Records::cordoned(std::string_view host) const {
  return !cordons_of(std::string(host)).empty() || drain_of(host) != nullptr;
}

uint64_t Records::own_cap(const std::string& rack) const {
  uint64_t lowest = 0;
  for (const std::string& name : ledger.spellings_of(rack)) {
    const uint64_t cap = place(name).cap_bits_per_second();
    if (cap != 0 && (lowest == 0 || cap < lowest)) lowest = cap;
  }
  return lowest;
}

bool Records::may_be_switched_off(std::string_view host) const {
  return cordoned(host) && guests_of(host).empty();
}

uint64_t Records::cap_within(std::string_view rack, uint64_t cap) const {
  const uint64_t own = own_cap(std::string(rack));
  return own == 0 ? cap : std::min(cap, own);
}

Duration Records::uncommitted_for(const std::string& guest) const {
  const auto found = handed_over_.find(guest);
  return found == handed_over_.end() ? Duration() : now() - found->second;
}

Time Records::started_at(const std::string& guest) const {
  const auto found = started_.find(guest);
  return found == started_.end() ? Time::min() : found->second;
}

uint32_t Records::moving_in(std::string_view group) const {
  return value_at(moving_in_, as_key(group));
}

size_t Records::unreadable_moves_of(std::string_view gang) const {
  return std::ranges::count_if(ledger.moves.unreadable(), [&](const auto& each) {
    return !each.second.replaced || each.second.replaced->gang() == gang;
  });
}

static bool has_move_of(const proto::GuestRecord& guest, std::string_view gang) {
  return guest.move().gang() == gang || guest.uncommitted().move().gang() == gang;
}

std::string Records::what_hides_a_move_of(std::string_view gang) const {
  for (const auto& [name, entry] : ledger.guests.unreadable()) {
    if (entry.replaced && has_move_of(*entry.replaced, gang)) return ledger.guests.key(name);
  }
  return "";
}

bool Records::has_opened_a_move(std::string_view gang) const {
  const auto is_its = [&](const std::string& name) {
    return has_move_of(*ledger.guests.find(name), gang);
  };
  return !moves_of(gang).empty() || std::ranges::any_of(moving_, is_its) ||
         std::ranges::any_of(uncommitted_, is_its) || !what_hides_a_move_of(gang).empty();
}

const Names& Records::moves_of(std::string_view gang) const {
  return value_at(moves_of_, as_key(gang));
}

std::string state_name(proto::GuestRecord::State state) {
  return absl::AsciiStrToLower(proto::GuestRecord::State_Name(state));
}

std::string excerpt(const std::string& text, size_t bytes) {
  const std::string start = printable(text.substr(0, bytes), Newlines::kReplace);
  return Error(Error::kFailed, "{}", start).what();  // which mends a character that was cut
}

}  // namespace gangway::control
