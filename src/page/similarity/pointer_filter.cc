#include "page/similarity/pointer_filter.h"

#include <array>

#include "base/units.h"

namespace gangway::page {
namespace {

// The filter leaves high halves as they are, so both directions look in the same slots. It has no
// branches, since nothing could predict them.
template <bool kForward>
void filter(MutableBytes pages) {
  for (size_t page = 0; page < pages.size(); page += kPageSize) {
    std::array<uint32_t, 256> last{};  // by a hash of the high half
    uint8_t* const end = pages.data() + page + kPageSize;
    for (uint8_t* at = end - kPageSize; at < end; at += sizeof(uint32_t)) {
      const auto word = load<uint32_t>(at);
      const uint32_t high = word >> 16;
      uint32_t& slot = last[high * 0x9e3779b1 >> 24];
      // Small integers have nothing to do with each other.
      const uint32_t before = slot & -static_cast<uint32_t>((slot >> 16 == high) & (high != 0));
      const auto low = static_cast<uint16_t>(kForward ? word - before : word + before);
      store_at(at, low);
      slot = kForward ? word : high << 16 | low;
    }
  }
}

}  // namespace

void filter_pointers(MutableBytes pages) { filter<true>(pages); }
void unfilter_pointers(MutableBytes pages) { filter<false>(pages); }

}  // namespace gangway::page
