#pragma once

#include "base/file.h"

namespace gangway::disks {

// How full a file system is. No move takes its reserve: see require_room().
struct Space {
  uint64_t free = 0;
  uint64_t reserve = 0;
};
Space space_around(const File& file, const Path& for_path);  // it blocks, and throws Error

}  // namespace gangway::disks
