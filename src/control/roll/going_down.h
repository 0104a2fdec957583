// The racks that a roll's command may be switching off. Rolls that were cancelled count too.
#pragma once

#include "control/records.h"

namespace gangway::control {

inline bool is_open(const api::Roll& roll) { return roll.state() <= api::Roll::STOPPED; }

// The registered boot id of a host or a control host. Empty if it has been forgotten.
std::string boot_of(const Records& records, const std::string& host);
Names reboots_due(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);
Names unheard_hosts(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);
bool may_be_going_down(const Records& records, const api::Roll& roll, const api::Roll::Rack& rack);

// The racks of which ledger::is_held() is true.
Names racks_going_down(const Records& records, const api::Roll& roll);
Names racks_going_down(const Records& records);
bool has_rolls_cordon(const Records& records, const std::string& rack);
const api::Roll* roll_with_cordon(const Records& records, const std::string& rack);  // or null
// Who has started the roll for which the rack is cordoned. Empty if there is none.
std::string owner_of_rolls_cordon(const Records& records, const std::string& rack);
// Names the roll, and what ends the doubt. Empty if the rack is not among those.
std::string why_going_down(const Records& records, const std::string& rack);

}  // namespace gangway::control
