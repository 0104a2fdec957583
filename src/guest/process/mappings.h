// Finds some of a process's mappings. QEMU has a thousand, and to list them all takes 2 ms, which a
// pause would spend three times. From Linux 6.11 the kernel finds single ones.
//
// Any thread may call; every call blocks. Each returns nothing if the process is gone, or may not
// be inspected. The regions are in order, and have no `flags`.
#pragma once

#include "guest/process/procfs.h"

namespace gangway::guest::procfs {

std::optional<std::vector<Region>> regions_overlapping(pid_t pid, uint64_t begin, uint64_t end);
std::optional<std::vector<Region>> shared_regions(pid_t pid);

}  // namespace gangway::guest::procfs
