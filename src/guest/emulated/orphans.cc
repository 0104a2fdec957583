#include "guest/emulated/orphans.h"

#include <fmt/format.h>

#include "guest/process/procfs.h"

namespace gangway::guest {

// A guest's process prints to a FIFO in its directory. The name may end in " (deleted)".
std::optional<pid_t> find_orphan(const Path& directory) {
  const std::string output = Path("/") / directory.filename() / "output";
  for (const pid_t pid : procfs::all_processes()) {
    std::error_code ignored;  // it has ended, or belongs to a user that guests cannot run as
    const std::string target =
        std::filesystem::read_symlink(fmt::format("/proc/{}/fd/1", pid), ignored);
    if (target.find(output) != std::string::npos) return pid;
  }
  return std::nullopt;
}

}  // namespace gangway::guest
