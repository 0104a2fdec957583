#pragma once

#include "control/records.h"

namespace gangway::control {

// Whether they are alike in plain spelling, but for a first word that is cut short: "rack 1",
// "r01".
bool may_be_one_rack(std::string_view one, std::string_view other);
// Names a host that the drain leaves out, although its rack is one of the drain's in another
// spelling. Empty if there is none.
std::string why_rack_is_split(const Records& records, const proto::DrainRecord& drain);
// Names a cordoned rack that the drain's guests could enter by another spelling, or is empty.
std::string why_cordon_is_split(const Records& records, const proto::DrainRecord& drain);

// A control host's `rack`, if the rack in which it stands has no host for guests.
inline constexpr char kOutside[] = "outside";
// Whether a control host's `rack` says where it stands. Any other name may be a mistake.
bool is_known_place(const Records& records, const std::string& rack);

// Whether that control host, or member of the store, goes down with these racks and hosts.
bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address);

}  // namespace gangway::control
