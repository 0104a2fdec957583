// Asks the kernel whether a guest's memory can be written in a way that tracking does not see.
// docs/guarantees.md lists the ways, and says which of these functions rules out each. Any thread
// may call; every call blocks.
#pragma once

#include "guest/procfs.h"
#include "guest/vmm.h"

namespace gangway::guest {

// Looks at a guest's own process. It must have no descriptor of its memory file, nothing open that
// can pin pages, and no mapping of the file but the tracked one. One call at a time.
//
// A process that has not run may have other mappings, as long as it has not used them. To write
// through one takes a page fault, and leaves an entry in its page tables.
class ProcessInspector {
 public:
  ProcessInspector(pid_t pid, procfs::FileId memory) : pid_(pid), memory_(memory) {}

  Doubt inspect(const procfs::Mapping& tracked, Stage stage);
  bool may_bypass(const procfs::Mapping& tracked);  // as Vmm::may_bypass_tracking

 private:
  bool has_left_unused(const std::vector<procfs::Mapping>& others, Stage stage);

  struct FirstSight {
    std::vector<procfs::Mapping> others;
    std::optional<uint64_t> faults;
  };

  const pid_t pid_;
  const procfs::FileId memory_;
  std::optional<FirstSight> first_;
};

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
