// The rosters of protocol 8, which had one for each source of an open drain. Loop only.
//
// They stay until that drain ends, as they did then. An old coordinator that is elected in
// mid-upgrade needs them, and removes the hosts' own.
#pragma once

#include "control/state/records.h"

namespace gangway::control {

// By host: what they say of it, in one roster. Its `as_of` is the start of the first such drain.
std::map<std::string, proto::Roster> read_old_rosters(const Records& records);

bool is_old_roster(const Records& records, const std::string& name);
std::vector<std::string> old_rosters_to_remove(const Records& records);

}  // namespace gangway::control
