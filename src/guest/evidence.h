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

// Who holds the open file through which a guest has mapped its memory.
enum class Holders {
  kOnlyUs,         // this daemon opened it, and the guest cannot have passed it on
  kMayBePassedOn,  // this daemon opened it
  kUnknown,        // an earlier daemon opened it
};

// Finds any process but the guest's and this one that has the file, and notices all who open it
// later. Unless the holders are known, it must look at every process to do so.
std::unique_ptr<AccessWatch> watch_other_processes(pid_t guest, const File& memory,
                                                   Holders holders);

}  // namespace gangway::guest
