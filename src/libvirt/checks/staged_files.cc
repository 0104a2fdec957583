#include "libvirt/checks/staged_files.h"

#include <sstream>

#include "base/error.h"
#include "disks/hints.h"

namespace gangway::libvirt {

std::string why_not_staged(const std::string& need, const disks::Directories& directories) try {
  std::istringstream words(need);
  std::string kind, use, key, name;
  std::getline((words >> kind >> use >> key).ignore(), name, '\0');
  const std::optional<disks::Place> place = directories.find(name);
  if (use == "read" && place && place->status()) return "";
  return disks::has_hint(directories, name, key) ? "" : "has no staged copy of it";
} catch (const Error& error) {
  return error.what();
}

}  // namespace gangway::libvirt
