#pragma once

#include <pugixml.hpp>

#include "guest/libvirt/connection.h"

namespace gangway::guest::libvirt {

// Throws Error::kCorrupt if a disk that this definition writes has become the backing file of an
// image beside it, as after a snapshot that the store has not heard of. To write to it would
// corrupt that image. It blocks, and is for the work of a Connection's call.
void refuse_covered_disks(virConnectPtr connection, pugi::xml_node domain);

}  // namespace gangway::guest::libvirt
