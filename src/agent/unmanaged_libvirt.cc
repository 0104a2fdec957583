#include "agent/unmanaged_libvirt.h"

#include "base/error.h"

namespace gangway::agent {

bool has_libvirt_in(const Path& folder) {
  std::error_code failure;
  return !folder.empty() && (std::filesystem::exists(folder, failure) || failure);
}

// libvirt keeps a status file for each domain for as long as that runs, even while libvirtd is
// down.
proto::LibvirtAnswer list_unmanaged_domains(const Path& folder) {
  proto::LibvirtAnswer answer;
  if (folder.empty()) return answer;
  std::error_code failure;
  std::filesystem::directory_iterator file(folder / "qemu", failure);
  for (; !failure && file != std::filesystem::directory_iterator(); file.increment(failure)) {
    if (file->path().extension() != ".xml") continue;
    // An Error's text is valid UTF-8, as the answer must be.
    answer.add_active(Error(Error::kFailed, "{}", file->path().stem().string()).what());
  }
  if (failure && failure != std::errc::no_such_file_or_directory) {
    answer.Clear();
    answer.set_error(fmt::format("reading {}: {}", folder.string(), failure.message()));
  }
  return answer;
}

}  // namespace gangway::agent
