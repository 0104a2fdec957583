#pragma once

#include "base/file.h"
#include "disks/chunks.h"

namespace gangway::disks {

// Says which parts of a local disk's file have changed while its guest runs. A copy equals the file
// if it was read after this object was made, and again in the extents of each later look.
//
// Any thread may call, one at a time. The calls block, and so does the destructor. They throw Error
// if a write may have gone unseen, and the move must then abort.
class WriteTracker {
 public:
  virtual ~WriteTracker() = default;

  struct Changes {
    Extents extents;
    uint64_t written_bytes = 0;  // by the guest. The rest is metadata, which is listed each time
  };
  // A last look is for a guest that stands still, and may be repeated. One must come when the
  // hypervisor has given up the disk.
  virtual Changes look(bool is_last) = 0;
  // After that: whether some of it holds nothing of the disk. Writes to such a part may go unseen.
  virtual bool has_unused_part(Extent extent) = 0;
  virtual bool is_qcow2() const { return false; }  // only such a file has unused parts
};

}  // namespace gangway::disks
