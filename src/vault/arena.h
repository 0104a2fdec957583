#pragma once

#include <mutex>
#include <vector>

#include "base/file.h"
#include "base/units.h"

namespace gangway::vault {

// Memory for many pieces that are freed in about the order in which they were made. New memory is
// costly, above all in a virtual machine. So it takes huge pages, and keeps the slabs that are
// freed for later pieces. Any thread.
class Arena {
 public:
  static constexpr size_t kSlabBytes = 16 * kMiB;

  struct Place {
    uint64_t offset = 0;  // in the file
    size_t size = 0;
  };
  struct Piece {
    std::shared_ptr<const void> slab;  // keeps the bytes, even after the arena has gone
    Bytes bytes;
    uint64_t offset = 0;
  };

  // Once, before the first copy(). From then on its memory is that file of a tmpfs, and so outlasts
  // this process while another has the file open. Returns the pieces that an earlier arena has left
  // at those places, and frees the rest. Throws Error.
  std::vector<Piece> use(std::shared_ptr<const File> file, std::span<const Place> places);
  static bool may_have(Place place);

  Piece copy(Bytes bytes);  // at most a slab; throws Error::kNoRoom

  size_t idle_bytes() const;   // in slabs that no piece uses
  void trim_to(size_t bytes);  // of those

 private:
  class Slab;
  struct Idle {
    std::mutex mutex;
    std::vector<std::shared_ptr<Slab>> slabs;
  };

  std::shared_ptr<Slab> take_idle();                              // null if there is none
  std::shared_ptr<Slab> lend(std::shared_ptr<Slab> owner) const;  // it is idle again afterwards

  const std::shared_ptr<Idle> idle_ = std::make_shared<Idle>();
  std::shared_ptr<const File> file_;
  std::mutex mutex_;
  uint64_t next_offset_ = 0;  // for a new slab
  std::shared_ptr<Slab> slab_;
  size_t used_ = 0;  // of that
};

}  // namespace gangway::vault
