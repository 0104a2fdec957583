#pragma once

#include <map>
#include <string>
#include <vector>

#include "disk.h"
#include "spec.h"

namespace lab {

// A guest at the instant of the drain's command: leaving, or in a permitted destination rack.
struct Snapshot {
  struct LocalDisk {
    DiskSpec spec;
    uint64_t writes = 0;
    bool base_must_cross = false;  // no permitted destination has it
  };

  Spec spec;
  uint64_t writes = 0;
  std::string rack;
  bool leaving = true;
  std::vector<LocalDisk> disks;
};

// README.md defines each figure.
struct Floor {
  uint64_t bytes = 0;
  uint64_t distinct_pages = 0;
  std::map<std::string, uint64_t> rack_bytes;
  uint64_t pages = 0;
  uint64_t zero_pages = 0;
  uint64_t shared_pages = 0;
};

// Runs on all cores, in about 1.5% of the guests' memory.
Floor find_floor(const std::vector<Snapshot>& guests);

}  // namespace lab
