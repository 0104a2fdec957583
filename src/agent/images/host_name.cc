#include "agent/images/host_name.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace gangway::agent {

std::vector<std::string> note_name(const Path& file, const std::string& name,
                                   const vault::Vault& vault) {
  std::vector<std::string> names;
  try {
    if (exists(file)) names = absl::StrSplit(read_file(file), '\n', absl::SkipEmpty());
    const bool is_noted = !names.empty() && names.front() == name;
    if (is_noted || names.empty() || vault.size() == 0) {
      std::erase(names, name);
      if (!is_noted) replace_file(file, fmt::format("{}\n{}\n", name, fmt::join(names, "\n")));
      return names;
    }
  } catch (const std::exception& error) {
    spdlog::warn("noting this host's name: {}", error.what());  // it also starts on a dead disk
    return names;
  }
  throw Error(
      Error::kInvalid,
      "this host cannot become {0}, since it holds replicas as {1}. Start it as {1}, drain "
      "it, and rename it once {2} is empty. If {1} has been forgotten, empty that directory",
      name, names.front(), vault.directory().string());
}

}  // namespace gangway::agent
