#include "disks/space.h"

#include <sys/statvfs.h>

#include "base/error.h"
#include "base/units.h"

namespace gangway::disks {

Space space_around(const File& file, const Path& for_path) {
  constexpr uint64_t kShareInReserve = 20, kLargestReserve = 10 * kGiB;
  struct statvfs disk{};
  if (::fstatvfs(file.descriptor(), &disk) != 0)
    throw system_error("measuring the room for " + for_path.string());
  return {disk.f_bavail * disk.f_frsize,
          std::min(disk.f_blocks * disk.f_frsize / kShareInReserve, kLargestReserve)};
}

}  // namespace gangway::disks
