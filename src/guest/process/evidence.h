// Asks the kernel whether a guest's memory can be written in a way that tracking does not see.
// docs/tracking.md lists the ways, and says what rules out each. Any thread may call; every call
// blocks.
#pragma once

#include "guest/process/dirty_log.h"
#include "guest/process/procfs.h"

namespace gangway::guest {

// The blocks must be private and anonymous, so that they have no second mapping. The process must
// have nothing open that can pin pages for longer than one read or write.
Doubt inspect_process(pid_t pid, const std::vector<Block>& blocks);

// Whether the blocks are backed by a file of which the process has a descriptor or another mapping.
bool has_second_way_in(pid_t pid, const std::vector<Block>& blocks);

// Intel's processors write to some pages of a guest that runs guests of its own, through pins that
// KVM holds across a stop. `sysfs` is where /sys is mounted.
Doubt look_for_nested_vmx(pid_t pid, const Path& sysfs);

}  // namespace gangway::guest
