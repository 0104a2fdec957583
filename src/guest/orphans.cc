#include "guest/orphans.h"

#include <charconv>

#include "guest/instance.h"

namespace gangway::guest {

// A guest's process keeps the descriptor of its memory file. Its link may end in " (deleted)".
std::optional<pid_t> find_orphan(const Path& directory) {
  const std::string memory = Path("/") / directory.filename() / "memory";
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    pid_t pid = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), pid).ec != std::errc()) continue;
    std::error_code ignored;  // it has ended, or belongs to a user that guests cannot run as
    const std::string target = std::filesystem::read_symlink(
        entry.path() / "fd" / std::to_string(Instance::kMemoryDescriptor), ignored);
    if (target.find(memory) != std::string::npos) return pid;
  }
  return std::nullopt;
}

}  // namespace gangway::guest
