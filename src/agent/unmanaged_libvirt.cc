#include "agent/unmanaged_libvirt.h"

#include "base/error.h"
#include "base/utf8.h"

namespace gangway::agent {

bool has_libvirt_in(const Path& folder) {
  std::error_code failure;
  return !folder.empty() && (std::filesystem::exists(folder, failure) || failure);
}

// libvirt keeps a status file for each domain for as long as that runs, even while libvirtd is
// down.
proto::LibvirtAnswer list_unmanaged_domains(const Path& folder) {
  proto::LibvirtAnswer answer;
  proto::Inventory& inventory = *answer.mutable_inventory();  // an empty one is an answer too
  std::error_code failure;
  std::filesystem::directory_iterator file;
  if (!folder.empty()) file = std::filesystem::directory_iterator(folder / "qemu", failure);
  for (; !failure && file != std::filesystem::directory_iterator(); file.increment(failure)) {
    if (file->path().extension() != ".xml") continue;
    proto::Inventory::Domain& domain = *inventory.add_domains();
    domain.set_state(proto::Inventory::Domain::ACTIVE);
    const std::string name = as_utf8(file->path().stem().native());
    domain.mutable_definition()->set_name(name);
    domain.mutable_definition()->mutable_libvirt()->set_name(name);
  }
  if (failure && failure != std::errc::no_such_file_or_directory) {
    answer.Clear();
    answer.set_error(fmt::format("reading {}: {}", folder.string(), failure.message()));
  }
  return answer;
}

}  // namespace gangway::agent
