#include "libvirt/storage/tpm_version.h"

#include <fmt/format.h>

#include "base/absent.h"

namespace gangway::libvirt {

// In a directory, swtpm writes a new file, and renames it only if that has worked.
std::string version_of_tpm(const Path& state) {
  std::string version;
  for (const Path& file : {state, state / "tpm2/tpm2-00.permall", state / "tpm1.2/tpm-00.permall",
                           state / "tpm2-00.permall", state / "tpm-00.permall"}) {
    const auto found = stat_if_visible(file);
    if (!found || !S_ISREG(found->st_mode) || found->st_size == 0) continue;
    version += fmt::format("{} {} {}.{};", found->st_ino, found->st_size, found->st_mtim.tv_sec,
                           found->st_mtim.tv_nsec);
  }
  return version;
}

}  // namespace gangway::libvirt
