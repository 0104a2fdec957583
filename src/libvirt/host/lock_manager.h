// Tells whether libvirt's lock manager keeps other hosts from a disk. The calls block.
#pragma once

#include <functional>
#include <pugixml.hpp>

#include "base/file.h"

namespace gangway::libvirt {

// Whether that file's mount keeps QEMU's own locks from other hosts.
bool lacks_locks(const Path& file);

class LockManager {
 public:
  // `settings` is the folder that has qemu.conf. `is_shared` says whether other hosts can see a
  // folder of this one. `devices` is where the kernel describes the block devices.
  LockManager(const Path& settings, std::function<bool(const Path&)> is_shared,
              Path devices = "/sys/class/block");

  // `disk` is in a whole <domain>.
  bool protects(pugi::xml_node disk, bool is_running) const;

 private:
  Path lockspace_by_id(const Path& device) const;  // empty if it has none

  std::function<bool(const Path&)> is_shared_;
  Path devices_;
  std::string name_;  // empty if there is none
  bool locks_disks_ = false;
  Path lockspace_;  // of leases that are named after a disk's path
  Path lvm_lockspace_, scsi_lockspace_;
};

}  // namespace gangway::libvirt
