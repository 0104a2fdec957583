#include "control/roll/going_down.h"

#include "ledger/rules/cordons.h"

namespace gangway::control {

Names racks_going_down(const Records& records, const api::Roll& roll) {
  const auto boot_of = [&](const std::string& host) {
    return value_at(records.ledger.hosts.all(), host).record.boot_id();
  };
  Names racks;
  for (const api::Roll::Rack& rack : roll.racks()) {
    if (ledger::may_be_going_down(roll, rack, boot_of)) racks.insert(rack.name());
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

std::string why_going_down(const Records& records, const std::string& rack,
                           bool for_administrator) {
  const auto runs = [&](const api::Roll::Rack& each) {
    return each.name() == rack && ledger::may_be_running(each);
  };
  for (const auto& [id, stored] : records.rolls.all()) {
    if (!racks_going_down(records, stored.record).contains(rack)) continue;
    if (for_administrator && !is_open(stored.record) &&
        std::ranges::none_of(stored.record.racks(), runs))
      continue;
    return fmt::format(
        "roll {1} may be switching {0} off; wait for it, or make sure that its command has ended "
        "and that no host is yet to go down, and run `gangway rolls cancel {1} --ended`",
        rack, id);
  }
  return "";
}

}  // namespace gangway::control
