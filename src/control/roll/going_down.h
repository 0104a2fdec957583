// The racks that a roll's command may be switching off. Rolls that were cancelled count too.
#pragma once

#include "control/records.h"

namespace gangway::control {

inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::STOPPED; }

// The registered boot id of a host or a control host. Empty if it has been forgotten.
std::string boot_of(const Records& records, const std::string& host);
Names reboots_due(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);
Names unheard_hosts(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);

Names racks_going_down(const Records& records, const api::Roll& roll);
Names racks_going_down(const Records& records);
// Whether the rack's present cordon is that of a roll which somebody else has started.
bool is_in_anothers_roll(const Records& records, const std::string& rack, const std::string& actor);
// Names the roll, and what ends the doubt. Empty if the rack is not among those.
std::string why_going_down(const Records& records, const std::string& rack);

}  // namespace gangway::control
