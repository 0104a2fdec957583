// The rules of a place's record. They do no I/O, and apply() is the only way to change one.
//
// A place is cordoned while it has a hold (proto/places.proto). Each administrator who drains or
// cordons it has one, and so has each roll. So whoever was told "safe to switch off" can rely on
// that until they give their hold up.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "proto/places.pb.h"

namespace gangway::ledger {

using proto::Hold;
using Place = proto::PlaceRecord;
using Boots = google::protobuf::RepeatedPtrField<api::Roll::Boot>;

// A host's registered boot id. Nothing if it has been forgotten, and kUnknownBoot if its record is
// unreadable.
using BootOf = std::function<std::optional<std::string>(const std::string& host)>;
inline constexpr char kUnknownBoot[] = "?";

// The hosts that a roll's command was to reboot, and that have yet to show a new boot.
std::set<std::string> reboots_due(const Boots& boots, const BootOf& boot_of);
// The hosts that could not be asked whether they are to go down. A new boot does not answer that,
// since a second reboot may follow.
std::set<std::string> unheard_hosts(const Boots& boots, const BootOf& boot_of);
// The hosts of both those sets. They may go down even though the command has ended.
std::set<std::string> hosts_going_down(const Boots& boots, const BootOf& boot_of);
// Whether a roll may be switching the place off. Nobody may then lift any of its holds.
bool may_be_going_down(const Hold& hold, const BootOf& boot_of);

// In PlaceRecord.old_holders, these stand for all rolls, and for a hold that has no owner.
inline constexpr char kRolls[] = "(a roll)";
inline constexpr char kUnnamed[] = "(an administrator)";
// False until what an earlier release has stored is converted. The holds are not known then.
bool has_known_holds(const Place& place);
const Hold* hold_of_roll(const Place& place, const std::string& roll);  // or null
std::set<std::string> owners_of(const Place& place);                    // as they are printed

struct Holder {
  std::string owner;
  std::string roll;  // empty for an administrator's own drain or cordon
};

namespace place_event {

// Takes a hold, or takes it again. A roll takes over those of its owner's earlier rolls.
struct Take {
  Holder holder;
  std::string reason;
};
// A roll has taken a step. If it has a new owner too, a former one who was told "safe" keeps a
// hold. Nothing changes if the roll has no hold there.
struct Advance {
  Holder holder;
  Hold::State state = Hold::EMPTYING;
  Boots boots;
  bool former_owner_is_done = false;
};
// An administrator lifts their own holds, their rolls', and those without an owner. A roll lifts
// only its own.
struct Release {
  Holder holder;
  uint64_t last_hold = 0;  // the place's when the request arrived. It lifts no later hold
  bool is_forced = false;  // all owners' holds are lifted
  bool must_open = false;  // guests are to enter, so no hold may remain
  // Of the place's kept drains, if all are known. A return may ask when their cordons ended.
  std::optional<std::vector<int64_t>> drain_starts;
};
struct SetCap {
  uint64_t bits_per_second = 0;
};
struct NoteUse {};  // a guest has been seen on this drained host
// Gives the record of an earlier release its holds.
struct Convert {
  std::vector<Hold> holds;
};

}  // namespace place_event

using PlaceEvent = std::variant<place_event::Take, place_event::Advance, place_event::Release,
                                place_event::SetCap, place_event::NoteUse, place_event::Convert>;

struct Circumstances {
  int64_t revision = 0;  // the store's
  BootOf boot_of;
};

struct PlaceRefusal {
  enum Cause { kHoldsUnknown, kGoingDown, kTakenAgain, kHeldByOthers };
  Cause cause;
  std::set<std::string> names;  // the roll that may be switching it off, or the other owners
};
Error error_of(const std::string& place, const PlaceRefusal& refusal);

std::variant<Place, PlaceRefusal> apply(Place place, const PlaceEvent& event,
                                        const Circumstances& now);
// The same, but it throws the refusal's error.
Place apply_or_throw(const std::string& name, Place place, const PlaceEvent& event,
                     const Circumstances& now);

}  // namespace gangway::ledger
