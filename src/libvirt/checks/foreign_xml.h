// Checks what another host has written, before libvirt is given it.
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// The XML that libvirt may be given for this domain. It is written anew, so that libvirt's parser
// finds only what was checked. Throws Error::kCorrupt if it is another's, or is not allowed. It
// blocks, and is for the work of a Connection's call.
std::string checked_xml(virConnectPtr connection, std::string_view xml, const std::string& uuid,
                        const Allowed& allowed);

// Another host's migration cookie, without the parts that can carry a definition or name a disk.
std::string checked_cookie(std::string_view cookie);

}  // namespace gangway::libvirt
