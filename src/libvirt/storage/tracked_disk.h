#pragma once

#include "disks/qcow2_map.h"
#include "disks/write_tracker.h"
#include "libvirt/qemu/dirty_bitmaps.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/other_writers.h"

namespace gangway::libvirt {

// A local disk of a running domain, while a move copies it. If only the domain's next boot has
// that disk, nobody may write to it.
class TrackedDisk final : public disks::WriteTracker {
 public:
  TrackedDisk(const std::string& uri, const std::string& uuid, const guest::Process& qemu,
              const File& file, Path path);

  Changes look(bool is_last) override;
  bool has_unused_part(disks::Extent extent) override;
  bool is_qcow2() const override { return map_.has_value(); }

  // Throws unless the guest still writes to it. Call it once libvirt lets nobody change the disks.
  // It may overlap the other calls.
  void require_among(const std::vector<OpenDisk>& open) const;

 private:
  const Path path_;
  const File file_;
  const std::optional<WrittenDisk> disk_;
  OtherWriters others_;
  std::optional<DirtyBitmaps> bitmaps_;
  std::optional<disks::Qcow2Map> map_;
};

}  // namespace gangway::libvirt
