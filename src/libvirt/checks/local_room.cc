#include "libvirt/checks/local_room.h"

#include <sstream>

#include "disks/hints.h"
#include "disks/left_bases.h"
#include "disks/old_copies.h"
#include "disks/space.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

uint64_t bytes_beyond_old_copies(const CarriedFile& file, const disks::Directories& directories,
                                 const File& directory) {
  std::vector<disks::OldCopy> own = disks::old_copies_at(directories, file.path);
  const std::optional<disks::Place> place = directories.find(file.path);
  if (place) own.push_back({*place, disks::owner_of_base(file.path), ""});  // it would become one
  std::erase_if(own, [&](const disks::OldCopy& old) {
    return file.use != "write" || mark_of(old.uuid) != file.sample;
  });
  return file.bytes - std::min(file.bytes, disks::bytes_in(own, directory));
}

}  // namespace

CarriedFile::CarriedFile(const std::string& need) {
  std::istringstream words(need);
  std::string kind, version, name;
  std::getline((words >> kind >> use >> bytes >> version).ignore(), name, '\0');
  identity = Path(version).parent_path();
  sample = Path(version).filename();
  path = name;
}

std::string why_no_room(const CarriedFile& file, const disks::Directories& directories) try {
  const File directory = directories.nearest_directory(file.path);
  if (disks::has_room(directory, file.bytes)) return "";
  const uint64_t bytes = bytes_beyond_old_copies(file, directories, directory);
  if (!disks::has_room(directory,
                       bytes - std::min(bytes, disks::bytes_in_hints(directories, directory))))
    disks::require_room(directory, bytes, file.path);
  return "";
} catch (const Error& error) {
  return error.what();
}

std::string tell_room(const CarriedFile& file, const disks::Directories& directories) try {
  if (!directories.contain(file.path)) return "";
  // A disk passes `carried` beside another file only if that is to give way.
  if (const auto place = directories.find(file.path); place && place->status()) {
    if (file.use != "write" || storage_identity(file.path) == file.identity) return "";
  }
  const File directory = directories.nearest_directory(file.path);
  struct stat status{};
  if (::fstat(directory.descriptor(), &status) != 0) return "";
  const disks::Space space = disks::space_around(directory, file.path);
  const uint64_t free = space.free + disks::bytes_in_hints(directories, directory);
  return fmt::format("={} {} {}", status.st_dev, free - std::min(free, space.reserve),
                     bytes_beyond_old_copies(file, directories, directory));
} catch (const Error&) {
  return "";  // the need `carried` gives that reason
}

}  // namespace gangway::libvirt
