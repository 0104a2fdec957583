#pragma once

#include "control/state/records.h"

namespace gangway::control {

// Names a host that the drain leaves out, although its rack is one of the drain's in another
// spelling. Empty if there is none.
std::string why_rack_is_split(const Records& records, const proto::DrainRecord& drain);

// A control host's `rack`, if the rack in which it stands has no host for guests.
inline constexpr char kOutside[] = "outside";
// Whether a control host's `rack` says where it stands. Any other name may be a mistake.
bool is_known_place(const Records& records, const std::string& rack);

// Whether that control host, or member of the store, goes down with these racks and hosts.
bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address);

}  // namespace gangway::control
