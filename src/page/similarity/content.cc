#include "page/similarity/content.h"

#include <emmintrin.h>  // SSE2, which every x86-64 processor has

#include "base/units.h"

namespace gangway::page {
namespace {

// Counts the bytes for which a comparison was true.
class Counter {
 public:
  void add(__m128i mask) {
    const __m128i ones = _mm_and_si128(mask, _mm_set1_epi8(1));
    sums_ = _mm_add_epi64(sums_, _mm_sad_epu8(ones, _mm_setzero_si128()));
  }
  int count() const { return _mm_cvtsi128_si32(sums_) + _mm_extract_epi16(sums_, 4); }

 private:
  __m128i sums_ = _mm_setzero_si128();
};

__m128i equal(__m128i bytes, uint8_t value) {
  return _mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(value)));
}

}  // namespace

// The shares below were tried on the corpus: see journal/similarity.md.
Content content_of(Bytes page) {
  constexpr size_t kStep = sizeof(__m128i);
  Counter moves;    // REX.W and then MOV, the commonest instruction
  Counter padding;  // 0x00 and 0xff, the high bytes of pointers and small integers
  Counter control;  // 0 to 8, which text does not have
  int used = 0;     // bytes, without the runs of zeros that fill up a file's last page
  for (size_t at = 0; at + kStep < kPageSize; at += kStep) {
    const auto bytes = load<__m128i>(&page[at]);
    if (_mm_movemask_epi8(equal(bytes, 0)) == 0xffff) continue;
    used += kStep;
    const auto next = load<__m128i>(&page[at + 1]);
    moves.add(
        _mm_and_si128(equal(bytes, 0x48), _mm_or_si128(equal(next, 0x89), equal(next, 0x8b))));
    padding.add(_mm_or_si128(equal(bytes, 0), equal(bytes, 0xff)));
    control.add(_mm_cmpeq_epi8(_mm_min_epu8(bytes, _mm_set1_epi8(8)), bytes));
  }
  if (moves.count() > 4 + used / 256) return Content::kCode;
  if (padding.count() > used * 2 / 5) return Content::kWords;
  return control.count() < 16 + used / 50 ? Content::kText : Content::kOther;
}

}  // namespace gangway::page
