// Keeps a destination's libvirt from failing while it sets the owners of a domain's files.
//
// It sets them all in one go, the disks first. If one fails, it gives each earlier one to root, and
// the guest at the source loses its disks. It runs no hook between that and the start of QEMU, so
// no mount can guard them. The other files are looked at beforehand instead:
//
//   label OWNER PATH   the file exists, and no running domain has it as another owner. OWNER is
//                      +USER:+GROUP, "qemu" for the host's own, or "any"
//
// The calls block, and are for the work of a Connection's call.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// None if the domain has no file to lose.
std::set<std::string> label_needs_of(virConnectPtr connection, pugi::xml_node domain);

// As Needs::why_unmet().
std::string why_label_fails(virConnectPtr connection, const std::string& need,
                            const Allowed& allowed);

}  // namespace gangway::libvirt
