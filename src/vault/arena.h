#pragma once

#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace gangway::vault {

// Memory for many pieces that are freed in about the order in which they were made. It uses huge
// pages, which the kernel provides ten times as fast as small ones. Any thread.
class Arena {
 public:
  static constexpr size_t kSlabBytes = 16 * kMiB;

  struct Piece {
    std::shared_ptr<const void> slab;  // keeps the bytes, even after the arena has gone
    Bytes bytes;
  };

  Piece copy(Bytes bytes);  // at most a slab; throws Error::kNoRoom

 private:
  // Slabs that are used again, so that a steady flow takes no page faults.
  struct Spares {
    std::mutex mutex;
    std::vector<void*> slabs;

    ~Spares();
    void* take();
    void give_back(void* slab);
  };

  const std::shared_ptr<Spares> spares_ = std::make_shared<Spares>();
  std::mutex mutex_;
  std::shared_ptr<void> slab_;
  size_t used_ = 0;  // of that
};

}  // namespace gangway::vault
