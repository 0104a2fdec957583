// Applies ledger/rules/holds.h to the stored places. Loop only.
#pragma once

#include "control/state/records.h"
#include "ledger/rules/holds.h"

namespace gangway::control {

using ledger::Hold;
using ledger::Holder;
namespace place_event = ledger::place_event;

// The boots of hosts and of control hosts. It lives as long as `records`.
ledger::BootOf boots_in(const Records& records);

// Adds an event to a transaction, after those that it has for this place already. Returns the place
// as it will be. Throws if the event is refused, or if the record is unreadable.
ledger::Place stage_place(const Records& records, etcd::Transaction& to, const std::string& place,
                          const ledger::PlaceEvent& event);

// Throws Error::kCorrupt unless the place's holds are known.
const ledger::Place& known_place(const Records& records, const std::string& place);
// Names the roll that may be switching the rack off, and what ends the doubt. Empty if there is
// none. Throws as known_place().
std::string why_going_down(const Records& records, const std::string& rack);
// The racks that a roll may be switching off, and the places whose holds are not known.
Names places_going_down(const Records& records);
Names racks_held_by(const Records& records, const std::string& roll);  // of the readable ones

}  // namespace gangway::control
