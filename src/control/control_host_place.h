#pragma once

#include "control/records.h"

namespace gangway::control {

// A control host's `rack`, if the rack in which it stands has no host for guests.
inline constexpr char kOutside[] = "outside";
// Whether a control host's `rack` says where it stands. Any other name may be a mistake.
bool is_known_place(const Records& records, const std::string& rack);

// Whether that control host, or member of the store, goes down with these racks and hosts.
bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address);

}  // namespace gangway::control
