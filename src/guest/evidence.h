// Asks the kernel whether a guest's memory can be written in a way that tracking does not see.
// docs/guarantees.md lists the ways, and says which of these functions rules out each. Any thread
// may call; every call blocks.
#pragma once

#include "guest/guest.h"
#include "guest/procfs.h"

namespace gangway::guest {

// Looks at the guest's own process: it must have no mapping of the file but the `tracked` one, no
// descriptor of it, and nothing open that can pin pages.
Doubt inspect_process(pid_t pid, const procfs::FileId& memory, const procfs::Mapping& tracked);

// Looks at every process but the guest's and this one, and notices all who open the file later.
std::unique_ptr<AccessWatch> watch_other_processes(pid_t guest, const File& memory);

}  // namespace gangway::guest
