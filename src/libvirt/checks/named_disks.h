// A domain may have run on a host that is lost now, and have got other disks there: by a snapshot,
// a commit or a copy. To start it from an older definition would corrupt its images. The storage
// cannot tell, and a guest can write any header to a raw disk. So an administrator names each file.
// The calls block, and are for the work of a Connection's call.
#pragma once

#include <map>

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

inline constexpr char kWrittenDisks[] = "devices/disk[source][not(readonly)]";  // an XPath

using DiskFiles = std::map<std::string, std::string>;  // by target

// The disks that the domain writes to. One on the network goes by its image's name.
DiskFiles written_disks_of(virConnectPtr connection, pugi::xml_node domain);

// The format of each layer of those disks, by its file.
std::map<Path, std::string> formats_of(virConnectPtr connection, pugi::xml_node domain);

// Puts these files into `domain`. Each is as in api::SettleVm. Throws Error::kInvalid if one is
// missing, is not allowed, is another domain's, or has a format that cannot be told safely.
void set_disks(virConnectPtr connection, pugi::xml_node domain, const DiskFiles& named,
               const Allowed& allowed);

}  // namespace gangway::libvirt
