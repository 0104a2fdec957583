#include "ledger/rules/holds.h"

#include <fmt/format.h>

#include <algorithm>

namespace gangway::ledger {
namespace {

using namespace place_event;
using Refused = std::optional<PlaceRefusal>;

bool is_of(const Hold& hold, const Holder& holder) {
  return hold.roll() == holder.roll && (!holder.roll.empty() || hold.owner() == holder.owner);
}

std::string old_holder_of(const Hold& hold) {
  return !hold.roll().empty() ? kRolls : hold.owner().empty() ? kUnnamed : hold.owner();
}

std::set<std::string> old_holders_of(const Place& place) {
  std::set<std::string> names;
  for (const Hold& hold : place.holds()) names.insert(old_holder_of(hold));
  return names;
}

void erase_holds(Place& place, const std::predicate<const Hold&> auto& is_meant) {
  auto& holds = *place.mutable_holds();
  holds.erase(std::remove_if(holds.begin(), holds.end(), is_meant), holds.end());
}

void renew(Place& place, Hold& hold) {
  place.set_last_hold(place.last_hold() + 1);
  hold.set_id(place.last_hold());
}

// Returns the holder's hold, with a new id.
Hold& take(Place& place, const Holder& holder, const std::string& reason) {
  auto& holds = *place.mutable_holds();
  const auto found = std::ranges::find_if(holds, [&](auto& each) { return is_of(each, holder); });
  Hold& hold = found != holds.end() ? *found : *holds.Add();
  renew(place, hold);
  hold.set_owner(holder.owner);
  hold.set_roll(holder.roll);
  if (holder.roll.empty()) hold.set_state(Hold::TOLD_SAFE);
  if (!reason.empty()) hold.set_reason(reason);
  return hold;
}

Refused refuse_if_going_down(const Place& place, const BootOf& boot_of, const std::string& but) {
  for (const Hold& hold : place.holds()) {
    if (hold.roll() != but && may_be_going_down(hold, boot_of))
      return PlaceRefusal{PlaceRefusal::kGoingDown, {hold.roll()}};
  }
  return {};
}

Refused change(Place& place, const Take& event, const Circumstances& now) {
  const Holder& holder = event.holder;
  if (place.holds().empty()) place.set_cordoned_after(now.revision);
  bool was_told_safe = false;
  if (!holder.roll.empty()) {
    if (Refused refusal = refuse_if_going_down(place, now.boot_of, holder.roll)) return refusal;
    erase_holds(place, [&](const Hold& hold) {
      const bool is_earlier =
          hold.owner() == holder.owner && !hold.roll().empty() && hold.roll() != holder.roll;
      was_told_safe |= is_earlier && hold.state() != Hold::EMPTYING;
      return is_earlier;
    });
  }
  Hold& hold = take(place, holder, event.reason);
  if (was_told_safe && hold.state() == Hold::EMPTYING) hold.set_state(Hold::TOLD_SAFE);
  return {};
}

Refused change(Place& place, const Advance& event, const Circumstances&) {
  auto& holds = *place.mutable_holds();
  const auto found = std::ranges::find(holds, event.holder.roll, &Hold::roll);
  if (found == holds.end()) return {};
  Hold& hold = *found;
  const Hold before = hold;
  const bool was_told_safe = before.state() != Hold::EMPTYING;
  const bool is_new_owner = !before.owner().empty() && before.owner() != event.holder.owner;
  if (is_new_owner) hold.set_owner(event.holder.owner);
  hold.set_state(event.state);
  *hold.mutable_boots() = event.boots;
  // A second try empties the rack again, and its owner may still rely on the first.
  if (event.state == Hold::EMPTYING && was_told_safe && !is_new_owner)
    hold.set_state(Hold::TOLD_SAFE);
  const bool is_told_again = event.state == Hold::COMMAND_MAY_RUN && before.state() != event.state;
  if (is_new_owner || is_told_again) renew(place, hold);
  if (is_new_owner && was_told_safe && !event.former_owner_is_done)
    take(place, {before.owner()}, before.reason());
  return {};
}

// Keeps only the ends of cordons that a drain's return may ask for. The last but one tells it
// whether the place had been reopened since a restore of the store.
void note_reopening(Place& place, const Release& event, int64_t revision) {
  std::set<int64_t> kept{revision};
  if (!place.reopened_after().empty()) kept.insert(*place.reopened_after().rbegin());
  place.add_reopened_after(revision);
  if (!event.drain_starts) return;
  for (const int64_t start : *event.drain_starts) {
    const auto end = std::ranges::upper_bound(place.reopened_after(), start);
    if (end != place.reopened_after().end()) kept.insert(*end);
  }
  place.mutable_reopened_after()->Assign(kept.begin(), kept.end());
}

Refused change(Place& place, const Release& event, const Circumstances& now) {
  if (place.holds().empty()) return {};
  if (Refused refusal = refuse_if_going_down(place, now.boot_of, "")) return refusal;
  const auto is_lifted = [&](const Hold& hold) {
    if (!event.holder.roll.empty()) return is_of(hold, event.holder);
    return event.is_forced || hold.owner() == event.holder.owner || hold.owner().empty();
  };
  for (const Hold& hold : place.holds()) {
    if (is_lifted(hold) && hold.id() > event.last_hold)
      return PlaceRefusal{PlaceRefusal::kTakenAgain};
  }
  erase_holds(place, is_lifted);
  if (event.must_open && !place.holds().empty())
    return PlaceRefusal{PlaceRefusal::kHeldByOthers, owners_of(place)};
  if (place.holds().empty()) note_reopening(place, event, now.revision);
  return {};
}

Refused change(Place& place, const SetCap& event, const Circumstances&) {
  place.set_cap_bits_per_second(event.bits_per_second);
  return {};
}

Refused change(Place& place, const NoteUse&, const Circumstances& now) {
  place.set_used_after(now.revision);
  return {};
}

// The record may have holds too, if an earlier release has coordinated again in mid-upgrade.
Refused change(Place& place, const Convert& event, const Circumstances&) {
  const auto& names = place.old_holders();
  erase_holds(place, [&](const Hold& hold) {
    return !place.cordoned() ||
           (!names.empty() && std::ranges::count(names, old_holder_of(hold)) == 0);
  });
  if (!place.cordoned()) return {};
  for (const Hold& old : event.holds) {
    Hold& hold = take(place, {old.owner(), old.roll()}, old.reason());
    if (!old.roll().empty()) hold.set_state(old.state());
    *hold.mutable_boots() = old.boots();
  }
  if (place.holds().empty()) take(place, {}, "");
  return {};
}

}  // namespace

std::set<std::string> reboots_due(const Boots& boots, const BootOf& boot_of) {
  std::set<std::string> hosts;
  for (const api::Roll::Boot& boot : boots) {
    const std::optional<std::string> present = boot_of(boot.host());
    if (boot.must_end() && !boot.is_exempt() && (present == boot.id() || present == kUnknownBoot))
      hosts.insert(boot.host());
  }
  return hosts;
}

std::set<std::string> unheard_hosts(const Boots& boots, const BootOf& boot_of) {
  std::set<std::string> hosts;
  for (const api::Roll::Boot& boot : boots) {
    if (boot.is_silent() && !boot.is_exempt() && boot_of(boot.host())) hosts.insert(boot.host());
  }
  return hosts;
}

std::set<std::string> hosts_going_down(const Boots& boots, const BootOf& boot_of) {
  std::set<std::string> hosts = reboots_due(boots, boot_of);
  hosts.merge(unheard_hosts(boots, boot_of));
  return hosts;
}

bool may_be_going_down(const Hold& hold, const BootOf& boot_of) {
  return hold.state() > Hold::TOLD_SAFE || !hosts_going_down(hold.boots(), boot_of).empty();
}

bool has_known_holds(const Place& place) {
  return place.cordoned() != place.holds().empty() &&
         std::ranges::equal(place.old_holders(), old_holders_of(place));
}

const Hold* hold_of_roll(const Place& place, const std::string& roll) {
  const auto found = std::ranges::find(place.holds(), roll, &Hold::roll);
  return found == place.holds().end() ? nullptr : &*found;
}

std::set<std::string> owners_of(const Place& place) {
  std::set<std::string> owners;
  for (const Hold& hold : place.holds())
    owners.insert(hold.owner().empty() ? kUnnamed : hold.owner());
  return owners;
}

Error error_of(const std::string& place, const PlaceRefusal& refusal) {
  const std::string names = fmt::format("{}", fmt::join(refusal.names, " and "));
  switch (refusal.cause) {
    case PlaceRefusal::kHoldsUnknown:
      return {
          Error::kCorrupt,
          "the cordon of {} is from an earlier release, and has not been converted; if `gangway "
          "status` names an unreadable record, see docs/store.md",
          place};
    case PlaceRefusal::kGoingDown:
      return {
          Error::kConflict,
          "roll {1} may be switching {0} off; wait for it, or make sure that its command has "
          "ended and that no host is yet to go down, and run `gangway rolls cancel {1} --ended`",
          place, names};
    case PlaceRefusal::kTakenAgain:
      return {Error::kConflict,
              "{} has been drained or cordoned again since this command was given, and stays "
              "cordoned; see `gangway events`",
              place};
    case PlaceRefusal::kHeldByOthers:
      break;
  }
  return {Error::kConflict,
          "{0} stays cordoned for {1}, who may be switching it off; they can uncordon it, or else "
          "run `gangway uncordon {0} --force` once you know that their work is over",
          place, names};
}

std::variant<Place, PlaceRefusal> apply(Place place, const PlaceEvent& event,
                                        const Circumstances& now) {
  if (!has_known_holds(place) && !std::holds_alternative<Convert>(event))
    return PlaceRefusal{PlaceRefusal::kHoldsUnknown};
  const auto change_by = [&](const auto& each) { return change(place, each, now); };
  if (const Refused refusal = std::visit(change_by, event)) return *refusal;
  place.set_cordoned(!place.holds().empty());
  const std::set<std::string> names = old_holders_of(place);
  place.mutable_old_holders()->Assign(names.begin(), names.end());
  return place;
}

Place apply_or_throw(const std::string& name, Place place, const PlaceEvent& event,
                     const Circumstances& now) {
  auto result = ledger::apply(std::move(place), event, now);
  if (const auto* refusal = std::get_if<PlaceRefusal>(&result)) throw error_of(name, *refusal);
  return std::get<Place>(std::move(result));
}

}  // namespace gangway::ledger
