// The racks that a roll's command may be switching off. Rolls that were cancelled count too.
#pragma once

#include "control/records.h"

namespace gangway::control {

inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::STOPPED; }

Names racks_going_down(const Records& records, const api::Roll& roll);
Names racks_going_down(const Records& records);
// Names the roll, and what ends the doubt. Empty if the rack is not among those. An
// administrator who has cancelled a roll may give up its wait for reboots, but not for its command.
std::string why_going_down(const Records& records, const std::string& rack,
                           bool for_administrator = false);

}  // namespace gangway::control
