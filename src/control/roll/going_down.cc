#include "control/roll/going_down.h"

#include "ledger/rules/cordons.h"

namespace gangway::control {

std::string boot_of(const Records& records, const std::string& host) {
  const proto::HostRecord* record = records.ledger.hosts.find(host);
  return record != nullptr ? record->boot_id()
                           : value_at(records.settings.all(), host).record.boot_id();
}

Names reboots_due(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack) {
  const auto due = ledger::reboots_due(roll, rack, std::bind_front(boot_of, std::cref(records)));
  return {due.begin(), due.end()};
}

Names unheard_hosts(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack) {
  const auto hosts =
      ledger::unheard_hosts(roll, rack, std::bind_front(boot_of, std::cref(records)));
  return {hosts.begin(), hosts.end()};
}

bool may_be_going_down(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack) {
  return ledger::may_be_going_down(roll, rack, std::bind_front(boot_of, std::cref(records)));
}

Names racks_going_down(const Records& records, const api::Roll& roll) {
  Names racks;
  for (const api::Roll::Rack& rack : roll.racks()) {
    if (ledger::is_held(roll, rack, std::bind_front(boot_of, std::cref(records))))
      racks.insert(rack.name());
  }
  // Protocol 7 let such a rack be uncordoned once its roll was cancelled, which ended the doubt.
  std::erase_if(racks, [&](const std::string& rack) {
    const proto::PlaceRecord& place = records.place(rack);
    return !place.cordoned() || place.cordoned_after() > records.rolls.revision(roll.id());
  });
  return racks;
}

Names racks_going_down(const Records& records) {
  Names racks;
  for (const auto& [id, stored] : records.rolls.all())
    racks.merge(racks_going_down(records, stored.record));
  return racks;
}

bool has_rolls_cordon(const Records& records, const std::string& rack) {
  const proto::PlaceRecord& place = records.place(rack);
  return place.cordoned() && (place.holders().empty() || has(place.holders(), ledger::kRoll));
}

// Only one open roll can have a rack, so rolls take it in the order of their starts.
const api::Roll* roll_with_cordon(const Records& records, const std::string& rack) {
  if (!has(records.place(rack).holders(), ledger::kRoll)) return nullptr;
  const auto is_out = [&](const api::Roll::Rack& each) {
    return each.name() == rack && each.step() != api::Roll::Rack::WAITING &&
           each.step() != api::Roll::Rack::DONE;
  };
  const api::Roll* latest = nullptr;
  for (const auto& [id, stored] : records.rolls.all()) {
    const api::Roll& roll = stored.record;
    if (stored.revision < records.place(rack).cordoned_after() ||
        std::ranges::none_of(roll.racks(), is_out))
      continue;
    if (latest == nullptr || roll.started_unix_ms() > latest->started_unix_ms()) latest = &roll;
  }
  return latest;
}

std::string owner_of_rolls_cordon(const Records& records, const std::string& rack) {
  const api::Roll* roll = roll_with_cordon(records, rack);
  return roll != nullptr ? roll->started_by() : "";
}

std::string why_going_down(const Records& records, const std::string& rack) {
  for (const auto& [id, stored] : records.rolls.all()) {
    if (!racks_going_down(records, stored.record).contains(rack)) continue;
    return fmt::format(
        "roll {1} may be switching {0} off; wait for it, or make sure that its command has ended "
        "and that no host is yet to go down, and run `gangway rolls cancel {1} --ended`",
        rack, id);
  }
  return "";
}

}  // namespace gangway::control
