// The firmware variables and the TPM's state that libvirt finds by a domain's name and UUID alone.
// They outlast a domain that has left this host, and may have the keys to its disks. Another host
// can give its domain any name and any UUID. The calls block.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// For a domain's own host: see reach.h.
void show_reach_of_state(const std::string& host, const proto::LibvirtDomain& domain);

// For a domain that comes from another host, and for the work of a Connection's call. It leaves
// what that host can reach too. What else the domain would find on this host's own disks is moved
// to /var/lib/libvirt/gangway/left, or from another file system to .gangway-left beside it. Throws
// Error::kCorrupt if it would find more that is not allowed. It does nothing if libvirt has a
// domain of that name or UUID.
void set_left_state_aside(virConnectPtr connection, const std::string& uuid,
                          const std::string& name, const Allowed& allowed);

}  // namespace gangway::libvirt
