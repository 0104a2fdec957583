// This host's mounts, of which any on the network may hang. Any thread may call.
#pragma once

#include <map>

#include "libvirt/storage/identity.h"

namespace gangway::libvirt {

class Mounts {
 public:
  Mounts();  // it touches none of them

  // The innermost mount point in the path as it is written, but for the root. Empty if it has none.
  Path point_above(const Path& path) const;
  // Whether the path leads through a network mount. It touches none, and follows links.
  bool may_hang(const Path& path) const;

  // As file_id(), for a file that is to be compared with one on the device `other`. It waits only a
  // moment for a network mount of another device: if that hangs, it has not given that other file.
  // Nor has any mount of another device that fails.
  std::optional<FileId> file_id_beside(const Path& path, dev_t other) const;

 private:
  std::optional<FileId> file_id_in_time(const Path& path, dev_t other) const;

  struct Mount {
    dev_t device = 0;
    bool may_hang = false;
  };
  std::map<Path, Mount> mounts_;
};

}  // namespace gangway::libvirt
