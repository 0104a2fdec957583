#pragma once

#include <vector>

#include "layout.h"

namespace lab {

// A guest's memory after some number of writes, held as a recipe for each page: an origin, and the
// patches made since. It takes under 1% of the memory that it describes, and 16 bytes for a patch.
class Replay {
 public:
  Replay(const Spec& spec, uint64_t writes);

  uint32_t pages() const { return static_cast<uint32_t>(last_patch_.size()); }
  void fill(uint32_t page, Page into) const;  // may be called from many threads

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  struct Patch {
    uint64_t key;
    uint32_t previous;
    bool is_flip;
  };

  Layout layout_;
  Texture texture_;
  std::vector<uint32_t> last_patch_;  // by page
  std::vector<Patch> patches_;
};

}  // namespace lab
