#include "page/similarity/sketch_index.h"

#include <algorithm>
#include <bit>

#include "base/error.h"

namespace gangway::page {

SketchIndex::SketchIndex(size_t ids)
    : id_bits_(std::bit_width(ids)),
      slots_(std::min(std::bit_ceil(ids) * kSlotsPerId, kMaxBytes / sizeof(uint32_t))) {
  GANGWAY_CHECK(id_bits_ < 32);
}

void SketchIndex::add(const Sketch& sketch, uint32_t id) {
  for (const uint32_t feature : sketch) {
    slots_[slot_of(feature)].store(feature << id_bits_ | (id + 1), std::memory_order_relaxed);
  }
}

void SketchIndex::prefetch(const Sketch& sketch) const {
  for (const uint32_t feature : sketch) __builtin_prefetch(&slots_[slot_of(feature)]);
}

SketchIndex::Matches SketchIndex::find(const Sketch& sketch) const {
  Matches matches;
  for (const uint32_t feature : sketch) {
    const uint32_t rest =
        slots_[slot_of(feature)].load(std::memory_order_relaxed) ^ feature << id_bits_;
    if (rest == 0 || rest >> id_bits_ != 0) continue;
    const auto known = std::ranges::find(matches, rest - 1, &Match::id);
    if (known == matches.end()) {
      matches.push_back({rest - 1, 1});
    } else {
      ++known->features;
    }
  }
  std::ranges::sort(matches, std::greater(), &Match::features);
  return matches;
}

}  // namespace gangway::page
