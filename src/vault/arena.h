#pragma once

#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace gangway::vault {

// Memory for many pieces that are freed in about the order in which they were made. New memory is
// costly, above all in a virtual machine. So it takes huge pages, and keeps the slabs that are
// freed for later pieces. Any thread.
class Arena {
 public:
  static constexpr size_t kSlabBytes = 16 * kMiB;

  struct Piece {
    std::shared_ptr<const void> slab;  // keeps the bytes, even after the arena has gone
    Bytes bytes;
  };

  Piece copy(Bytes bytes);  // at most a slab; throws Error::kNoRoom

  size_t idle_bytes() const;   // in slabs that no piece uses
  void trim_to(size_t bytes);  // of those

 private:
  class Slab;
  struct Idle {
    std::mutex mutex;
    std::vector<std::shared_ptr<Slab>> slabs;
  };

  std::shared_ptr<Slab> take_idle();  // null if there is none

  const std::shared_ptr<Idle> idle_ = std::make_shared<Idle>();
  std::mutex mutex_;
  std::shared_ptr<Slab> slab_;
  size_t used_ = 0;  // of that
};

}  // namespace gangway::vault
