#include "guest/vmm.h"

#include <algorithm>

#include "base/error.h"
#include "guest/emulated/emulated.h"
#include "guest/qemu/qemu.h"

namespace gangway::guest {

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how, std::string_view) {
  if (definition.has_qemu()) return qemu::start(settings, definition, directory, how);
  if (definition.has_emulated()) return emulated::start(settings, definition, directory, how);
  throw Error(Error::kInvalid, "{} is of a kind that this host cannot run", definition.name());
}

std::unique_ptr<Vmm> adopt(const Settings&, const proto::GuestDefinition& definition,
                           const Path& directory) {
  return definition.has_qemu() ? qemu::adopt(definition, directory)
                               : emulated::adopt(definition, directory);
}

bool writes_to_disk(const proto::GuestDefinition& definition) {
  return !std::ranges::all_of(definition.qemu().disks(), &proto::QemuGuest::Disk::read_only);
}

}  // namespace gangway::guest
