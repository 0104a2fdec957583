#pragma once

#include <memory>
#include <vector>

#include "content.h"
#include "random.h"
#include "spec.h"
#include "system.h"

namespace lab {

// Where a whole page's content comes from.
struct Origin {
  enum Kind : uint8_t { kZero, kMade, kImage };
  uint64_t key = 0;  // of a made page, or the page's number in the image
  Texture texture;
  Kind kind = kZero;
};

// Content that guests have in common. It is cut into runs of 1 to 64 pages, the same for every
// guest, and the earlier a run, the more popular.
class Pool {
 public:
  Pool(uint64_t seed, const Spec::Pool& spec);

  struct Run {
    uint64_t first;
    uint64_t count;
  };
  // Draws runs of `count` pages in all, repeating none until every one has been drawn.
  std::vector<Run> take(uint64_t count, Random& random) const;
  // Draws one page, by the same popularity.
  uint64_t pick(Random& random) const;
  Origin page(uint64_t index) const { return {derive(seed_, index), texture_, Origin::kMade}; }

 private:
  uint64_t seed_;
  uint64_t pages_;
  double skew_;
  Texture texture_;
};

// A guest's first memory. Its methods may be called from many threads.
class Layout {
 public:
  explicit Layout(const Spec& spec);

  Origin& operator[](uint32_t page) { return origins_[page]; }
  const Origin& operator[](uint32_t page) const { return origins_[page]; }
  void fill(uint32_t page, Page into) const;

 private:
  std::vector<Origin> origins_;
  std::unique_ptr<MappedFile> image_;
};

}  // namespace lab
