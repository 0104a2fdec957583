// Whether a host's QEMU has a domain's devices. Distributions build QEMU with different ones, and
// pack some as modules that a host may lack. It is one more need (needs.h):
//
//   devices NAME,NAME, EMULATOR    that program has those kinds of device
//
// The calls block, and are for the work of a Connection's call.
#pragma once

#include <set>

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// For the live XML of a domain of this host, and its QEMU's /proc/PID/cmdline.
std::set<std::string> device_needs_of(pugi::xml_node live, std::string_view arguments);

// As Needs::why_unmet(). It starts that QEMU for a moment, as QEMU's user, with no machine and no
// disk. One that does not answer passes, since a move finds out anyway.
std::string why_no_devices(virConnectPtr connection, const std::string& names, const Path& emulator,
                           const Allowed& allowed);

}  // namespace gangway::libvirt
