#include "ledger/rules/cordons.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.h"

namespace gangway::ledger {
namespace {

std::set<std::string> holders_of(const proto::PlaceRecord& place) {
  if (!place.cordoned()) return {};
  if (place.holders().empty()) return {kUnnamed};
  return {place.holders().begin(), place.holders().end()};
}

void set_holders(proto::PlaceRecord& place, const std::set<std::string>& holders) {
  place.mutable_holders()->Assign(holders.begin(), holders.end());
  place.set_cordoned(!holders.empty());
}

std::set<std::string> awaited_hosts(const api::Roll& roll, const api::Roll::Rack& rack,
                                    const std::function<bool(const api::Roll::Boot&)>& is_meant) {
  const auto is_exempt = [&](const std::string& place) {
    return std::ranges::count(roll.request().no_reboot(), place) > 0;
  };
  std::set<std::string> hosts;
  for (const api::Roll::Boot& boot : rack.boots()) {
    if (is_meant(boot) && !is_exempt(rack.name()) && !is_exempt(boot.host()))
      hosts.insert(boot.host());
  }
  return hosts;
}

}  // namespace

proto::PlaceRecord take_cordon(proto::PlaceRecord place, const std::string& holder,
                               int64_t revision) {
  std::set<std::string> holders = holders_of(place);
  if (holders.empty()) place.set_cordoned_after(revision);
  holders.insert(holder);
  set_holders(place, holders);
  place.set_takings(place.takings() + 1);
  return place;
}

proto::PlaceRecord retake_cordon_for_roll(proto::PlaceRecord place, int64_t revision) {
  if (place.cordoned() && place.holders().empty()) place.add_holders(kRoll);
  return take_cordon(std::move(place), kRoll, revision);
}

std::set<std::string> other_holders(const proto::PlaceRecord& place, const std::string& holder) {
  if (place.holders().empty()) return {};
  std::set<std::string> holders = holders_of(place);
  holders.erase(holder);
  holders.erase(kRoll);
  if (holder != kRoll) holders.erase(kUnnamed);
  return holders;
}

proto::PlaceRecord release_cordon(const std::string& name, proto::PlaceRecord place,
                                  const Release& release) {
  if (!release.going_down.empty()) throw Error(Error::kConflict, "{}", release.going_down);
  if (place.cordoned() && place.takings() != release.takings) {
    throw Error(Error::kConflict,
                "{} has been drained or cordoned again since this command was given, and stays "
                "cordoned; see `gangway events`",
                name);
  }
  std::set<std::string> holders = other_holders(place, release.holder);
  if (release.spares_roll && holders_of(place).contains(kRoll)) holders.insert(kRoll);
  if (release.is_forced) holders.clear();
  set_holders(place, holders);
  if (release.must_open && place.cordoned())
    throw Error(Error::kConflict, "{}", describe_holders(name, place));
  return place;
}

std::string describe_holders(const std::string& name, const proto::PlaceRecord& place) {
  return fmt::format(
      "{0} stays cordoned for {1}, who may be switching it off; they can uncordon it, or else run "
      "`gangway uncordon {0} --force` once you know that their work is over",
      name, fmt::join(place.holders(), " and "));
}

std::set<std::string> reboots_due(const api::Roll& roll, const api::Roll::Rack& rack,
                                  const BootOf& boot_of) {
  return awaited_hosts(roll, rack, [&](const api::Roll::Boot& boot) {
    return must_end(roll, boot) && boot_of(boot.host()) == boot.id();
  });
}

std::set<std::string> unheard_hosts(const api::Roll& roll, const api::Roll::Rack& rack,
                                    const BootOf& boot_of) {
  return awaited_hosts(roll, rack, [&](const api::Roll::Boot& boot) {
    const bool is_forgotten = !boot.id().empty() && boot_of(boot.host()).empty();
    return boot.is_silent() && !is_forgotten;
  });
}

}  // namespace gangway::ledger
