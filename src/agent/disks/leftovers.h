#pragma once

#include "agent/disks/parts.h"

namespace gangway::agent {

// From now on, removes the old copies of disks as they expire, and each hint once its gang has
// ended, or its file system is nearly full.
void remove_leftovers(DiskParts& parts, Duration keep_old_disks);

}  // namespace gangway::agent
