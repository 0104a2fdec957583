#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>
#include <vector>

#include "base/bytes.h"

namespace gangway::page {

// Hashes of a few short strings of a page. The strings are chosen by their own content, so two
// pages that have some hundred bytes in common, at any offsets, are likely to share a feature.
using Sketch = boost::container::static_vector<uint32_t, 32>;

Sketch sketch_of(Bytes page);

// Finds the pages that share features with a sketch. It has a fixed size, and newer features take
// the places of older ones, so its answers are hints. Any thread.
class SketchIndex {
 public:
  struct Match {
    uint32_t id;
    uint32_t features;  // how many it shares
  };
  using Matches = boost::container::static_vector<Match, Sketch::static_capacity>;

  // For pages with ids below `ids`. It takes 32 to 64 bytes for each, and at most kMaxBytes.
  explicit SketchIndex(size_t ids);
  static constexpr size_t kMaxBytes = size_t{8} << 20;

  void add(const Sketch& sketch, uint32_t id);
  void prefetch(const Sketch& sketch) const;
  Matches find(const Sketch& sketch) const;  // the best first

 private:
  static constexpr size_t kSlotsPerId = 8;

  size_t slot_of(uint32_t feature) const { return uint64_t{feature} * slots_.size() >> 32; }

  // A slot holds 0, or an id plus 1 below as many low bits of the feature as there is room for.
  const int id_bits_;
  std::vector<std::atomic<uint32_t>> slots_;
};

}  // namespace gangway::page
