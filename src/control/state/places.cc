#include "control/state/places.h"

namespace gangway::control {

ledger::BootOf boots_in(const Records& records) {
  return [&records](const std::string& name) -> std::optional<std::string> {
    if (const auto* host = records.ledger.hosts.find(name)) return host->boot_id();
    if (records.ledger.hosts.unreadable().contains(name) ||
        records.settings.unreadable().contains(name))
      return ledger::kUnknownBoot;
    if (const auto* control = records.settings.find(name)) return control->boot_id();
    return {};
  };
}

ledger::Place stage_place(const Records& records, etcd::Transaction& to, const std::string& place,
                          const ledger::PlaceEvent& event) {
  const auto& places = records.ledger.places;
  auto [before, revision] = places.at(place);
  if (const auto staged = to.writes.find(places.key(place)); staged != to.writes.end())
    before.ParseFromString(staged->second.value());
  ledger::Place after = ledger::apply_or_throw(
      place, before, event, {records.ledger.cache.revision(), boots_in(records)});
  places.expect(to, place, revision);
  if (after.SerializeAsString() != before.SerializeAsString()) places.overwrite(to, place, after);
  return after;
}

const ledger::Place& known_place(const Records& records, const std::string& place) {
  const ledger::Place& record = records.ledger.places.at(place).record;
  if (ledger::has_known_holds(record)) return record;
  throw ledger::error_of(place, {ledger::PlaceRefusal::kHoldsUnknown});
}

std::string why_going_down(const Records& records, const std::string& rack) {
  for (const Hold& hold : known_place(records, rack).holds()) {
    if (ledger::may_be_going_down(hold, boots_in(records)))
      return ledger::error_of(rack, {ledger::PlaceRefusal::kGoingDown, {hold.roll()}}).what();
  }
  return "";
}

Names places_going_down(const Records& records) {
  Names names;
  for (const auto& [name, entry] : records.ledger.places.unreadable()) names.insert(name);
  for (const auto& [name, stored] : records.ledger.places.readable()) {
    if (!ledger::has_known_holds(stored.record) || !why_going_down(records, name).empty())
      names.insert(name);
  }
  return names;
}

Names racks_held_by(const Records& records, const std::string& roll) {
  Names racks;
  for (const auto& [name, stored] : records.ledger.places.readable()) {
    if (!roll.empty() && ledger::hold_of_roll(stored.record, roll) != nullptr) racks.insert(name);
  }
  return racks;
}

}  // namespace gangway::control
