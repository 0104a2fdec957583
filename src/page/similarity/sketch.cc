#include "page/similarity/sketch.h"

#include <emmintrin.h>  // SSE2, which every x86-64 processor has
#include <xxhash.h>

#include <bit>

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

}  // namespace gangway::page
