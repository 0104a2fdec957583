#include "control/doctor/group_rules.h"

#include "net/doctor_findings.h"

namespace gangway::control {

std::vector<proto::Finding> find_broken_rules(const Records& records) {
  std::map<std::pair<std::string, std::string>, Names> together;  // by group and place
  for (const proto::GuestRecord* guest : records.guests()) {
    const proto::GroupRecord* group = records.groups.find(guest->definition().group());
    if (group == nullptr || (!group->separate_hosts() && !group->separate_racks())) continue;
    const std::string& host = guest->owner();
    std::string place = host;
    if (group->separate_racks()) {  // under the first of its spellings
      Names spellings = records.ledger.spellings_of(records.rack_of(host));
      std::erase_if(spellings, [&](const auto& name) { return !records.racks().contains(name); });
      place = spellings.empty() ? records.rack_of(host) : *spellings.begin();
    }
    together[{group->name(), place}].insert(guest->definition().name());
  }
  std::vector<proto::Finding> findings;
  for (const auto& [where, guests] : together) {
    if (guests.size() < 2) continue;
    const auto& [group, place] = where;
    findings.push_back(net::warning(
        "group",
        fmt::format("{} has {} guests of {}, which breaks its rule --separate-{}", place,
                    guests.size(), group, records.racks().contains(place) ? "racks" : "hosts"),
        "Move all but one with `gangway vm move`."));
    findings.back().mutable_guests()->Add(guests.begin(), guests.end());
  }
  return findings;
}

}  // namespace gangway::control
