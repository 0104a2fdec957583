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
  // folder of this one.
  LockManager(const Path& settings, std::function<bool(const Path&)> is_shared);

  // `disk` is in a whole <domain>.
  bool protects(pugi::xml_node disk, bool is_running) const;

 private:
  std::function<bool(const Path&)> is_shared_;
  std::string name_;  // empty if there is none
  bool locks_disks_ = false;
  Path lockspace_;                      // of leases that are named after a disk's path
  std::vector<Path> lockspaces_by_id_;  // of block devices
};

}  // namespace gangway::libvirt
