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

Names racks_going_down(const Records& records, const api::Roll& roll) {
  Names racks;
  for (const api::Roll::Rack& rack : roll.racks()) {
    if (ledger::may_be_going_down(roll, rack, std::bind_front(boot_of, std::cref(records))))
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

std::string owner_of_rolls_cordon(const Records& records, const std::string& rack) {
  if (!has(records.place(rack).holders(), ledger::kRoll)) return "";
  const auto is_out = [&](const api::Roll::Rack& each) {
    return each.name() == rack && each.step() != api::Roll::Rack::WAITING &&
           each.step() != api::Roll::Rack::DONE;
  };
  std::string owner;
  etcd::Revision latest = records.place(rack).cordoned_after();
  for (const auto& [id, stored] : records.rolls.all()) {
    if (stored.revision < latest || std::ranges::none_of(stored.record.racks(), is_out)) continue;
    latest = stored.revision;
    owner = stored.record.started_by();
  }
  return owner;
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
