// Tells a plan which local files need not cross to this host again. It defines:
//
//   staged USE KEY PATH   the host has a hint for PATH with that disks::hint_key(). If USE is
//                         `read`, a file at PATH will do
//
// The call blocks.
#pragma once

#include "disks/directories.h"

namespace gangway::libvirt {

// It completes "the host ...", or is empty.
std::string why_not_staged(const std::string& need, const disks::Directories& directories);

}  // namespace gangway::libvirt
