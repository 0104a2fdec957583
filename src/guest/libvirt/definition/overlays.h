#pragma once

#include <pugixml.hpp>
#include <set>

#include "base/file.h"
#include "guest/libvirt/connection.h"

namespace gangway::guest::libvirt {

// The files that this definition writes as disks. It is for the work of a Connection's call.
std::set<Path> written_disks(virConnectPtr connection, pugi::xml_node domain);

// Throws Error::kCorrupt if one of these disks has become the backing file of an image on the same
// file system, as after a snapshot that the store has not heard of. To write to the disk would
// corrupt that image. The search goes outwards from each disk, and has a limit. It blocks.
void refuse_covered_disks(const std::set<Path>& disks);

}  // namespace gangway::guest::libvirt
