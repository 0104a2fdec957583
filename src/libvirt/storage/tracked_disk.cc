#include "libvirt/storage/tracked_disk.h"

#include <fcntl.h>

#include "base/guarded_file.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

TrackedDisk::TrackedDisk(const std::string& uri, const std::string& uuid,
                         const guest::Process& qemu, const File& file, Path path)
    : path_(std::move(path)),
      file_(::fcntl(file.descriptor(), F_DUPFD_CLOEXEC, 0), path_),
      disk_(find_written_disk(uri, uuid, path_)),
      others_(file_, path_, disk_ ? qemu.pid() : 0) {
  if (!disk_) return;
  if (disk_->format != "raw" && disk_->format != "qcow2")
    throw Error(Error::kConflict, "QEMU has {:.200} as neither raw nor qcow2", path_.string());
  bitmaps_.emplace(uri, uuid, qemu, disk_->node, disk_->bytes);
  if (disk_->format == "qcow2") map_.emplace(file_, path_);
}

TrackedDisk::Changes TrackedDisk::look(bool is_last) {
  others_.check();
  if (!bitmaps_) return {};
  Changes changes{.extents = is_last ? bitmaps_->peek() : bitmaps_->take()};
  changes.written_bytes = changes.extents.size() * disks::kChunkBytes;
  const uint64_t last = std::min(disk_->bytes, disks::kChunkBytes);
  changes.extents.push_back(
      {disk_->bytes - last, last});  // a resize within the last chunk is not seen
  if (map_) changes.extents = map_->look(changes.extents, is_last);
  return changes;
}

bool TrackedDisk::has_unused_part(disks::Extent extent) {
  return map_ && map_->has_free_cluster(extent);
}

void TrackedDisk::require_among(const std::vector<OpenDisk>& open) const {
  const auto own = file_id(name_of_open(file_));
  const auto is_it = [&](const OpenDisk& disk) {
    return disk.facts.written() && file_id(disk.descriptor) == own;
  };
  if (std::ranges::count_if(open, is_it) != (disk_ ? 1 : 0))
    throw Error(Error::kConflict, "its disks were changed during its move");
}

}  // namespace gangway::libvirt
