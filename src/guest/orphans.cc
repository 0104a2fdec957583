#include "guest/orphans.h"

#include <fmt/format.h>

#include "guest/procfs.h"
#include "guest/vmm_process.h"

namespace gangway::guest {

// A guest's process has the descriptor of its memory file until it has mapped it, so they are
// looked for in that order. The name may end in " (deleted)".
std::optional<pid_t> find_orphan(const Path& directory) {
  const std::string memory = Path("/") / directory.filename() / "memory";
  for (const pid_t pid : procfs::all_processes()) {
    std::error_code ignored;  // it has ended, or belongs to a user that guests cannot run as
    const std::string target = std::filesystem::read_symlink(
        fmt::format("/proc/{}/fd/{}", pid, VmmProcess::kMemoryDescriptor), ignored);
    if (target.find(memory) != std::string::npos) return pid;
    // The daemon itself may still have mapped the memory of a guest that has ended.
    if (procfs::shares_our_memory(pid)) continue;
    if (procfs::read(pid, "maps").value_or("").find(memory) != std::string::npos) return pid;
  }
  return std::nullopt;
}

}  // namespace gangway::guest
