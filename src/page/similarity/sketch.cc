#include "page/similarity/sketch.h"

#include <emmintrin.h>  // SSE2, which every x86-64 processor has
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "base/units.h"

namespace gangway::page {
namespace {

constexpr size_t kFeatureBytes = 32;
constexpr int kMeanDistance = 160;  // between features, so that a page nearly fills its sketch

// A bit for each of the 16 places from `at` on: whether a feature begins there. A rolling hash
// would do, but takes several times as long as this 16-bit hash of the next 8 bytes.
uint32_t find_starts(const uint8_t* at) {
  const auto every_other = [](const uint8_t* from) {
    const auto times = [&](size_t offset, uint16_t factor) {
      return _mm_mullo_epi16(load<__m128i>(from + offset),
                             _mm_set1_epi16(static_cast<int16_t>(factor)));
    };
    const __m128i hash =
        _mm_add_epi16(_mm_add_epi16(times(0, 0x9e37), times(3, 0x6a4b)), times(6, 0xc2b3));
    const __m128i chosen = _mm_cmpgt_epi16(hash, _mm_set1_epi16(INT16_MAX - 65536 / kMeanDistance));
    return _mm_movemask_epi8(chosen) & 0x5555;
  };
  return every_other(at) | every_other(at + 1) << 1;
}

}  // namespace

Sketch sketch_of(Bytes page) {
  constexpr size_t kStep = 16;
  Sketch sketch;
  size_t next = 0;  // features do not overlap
  for (size_t at = 0; at + kStep + kFeatureBytes <= kPageSize; at += kStep) {
    for (uint32_t starts = find_starts(&page[at]); starts != 0; starts &= starts - 1) {
      const size_t start = at + std::countr_zero(starts);
      if (start < next) continue;
      next = start + kFeatureBytes;
      sketch.push_back(XXH3_64bits(&page[start], kFeatureBytes));
      if (sketch.size() == Sketch::static_capacity) return sketch;
    }
  }
  return sketch;
}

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
