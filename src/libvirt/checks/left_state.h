// The firmware variables and the TPM's state that a domain gets without an entry in guests.allow.
// They outlast a domain that has left this host, and may have the keys to its disks. Another host
// can give its domain any name and any UUID. The calls block.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// For a domain's own host: see reach.h.
void show_reach_of_state(const std::string& host, pugi::xml_node domain);

// For a domain that comes from another host, and for the work of a Connection's call. It leaves
// what that host can reach too. What else the domain would find on this host's own disks is moved
// to /var/lib/libvirt/gangway/left, or from another file system to .gangway-left beside it. Throws
// Error::kCorrupt if it would find more that is not allowed. If libvirt has the domain already,
// only state that is new to it counts.
void set_left_state_aside(virConnectPtr connection, pugi::xml_node domain, const Allowed& allowed);

}  // namespace gangway::libvirt
