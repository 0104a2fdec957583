#pragma once

#include <string>
#include <vector>

#include "disk.h"

namespace lab {

// These write a raw file. The first leaves holes for all but the disk's own blocks.
void write_own_blocks(const Disk& disk, const std::string& path);
void write_base(const Base& base, const std::string& path);

// Where some of a disk's bytes are stored, as `qemu-img map` tells it. Bytes of no extent are zero.
struct StoredExtent {
  uint64_t start;
  uint64_t length;
  std::string file;
  uint64_t offset;
};

struct DiskFindings {
  uint64_t wrong_blocks = 0;
  uint64_t first_wrong_byte = 0;  // on the disk
  uint64_t lost_writes = 0;       // those that no later write replaced, and that are not whole
};

// Compares all of a disk, holes and base too, with what it may hold. The extents are in order. The
// guest may go on writing meanwhile, if `disk` counts only writes that were flushed before the map.
DiskFindings check_disk(const Disk& disk, const std::vector<StoredExtent>& extents);

}  // namespace lab
