// Keeps a domain from another host away from the files of this host's own domains. The calls block,
// are for the work of a Connection's call, and throw Error::kCorrupt.
#pragma once

#include "guest/libvirt/definition/access.h"

namespace gangway::guest::libvirt {

// For all that the domain names but its backing files.
void refuse_others_disks(virConnectPtr connection, const std::string& uuid, pugi::xml_node domain);

// For its backing files.
void refuse_others_bases(virConnectPtr connection, const std::string& uuid, pugi::xml_node domain,
                         const Allowed& allowed);

}  // namespace gangway::guest::libvirt
