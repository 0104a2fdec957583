#pragma once

#include "guest/libvirt/definition/access.h"

namespace gangway::guest::libvirt {

// Checks the files that a domain's images have led its QEMU to. A qcow2 header names its own
// backing file and data file, so the XML that another host wrote need not show them. Call it after
// the domain has been started, and before it runs. Throws Error::kCorrupt if one is not allowed. It
// blocks, and is for the work of a Connection's call.
void check_followed_files(virConnectPtr connection, const DomainHandle& domain,
                          const Allowed& allowed);

}  // namespace gangway::guest::libvirt
