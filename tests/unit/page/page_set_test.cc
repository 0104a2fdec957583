#include "page/page_set.h"

#include <gtest/gtest.h>

#include <boost/dynamic_bitset.hpp>
#include <random>

namespace gangway::page {
namespace {

TEST(PageSets, AgreeWithPlainBitsAfterAnyChanges) {
  constexpr size_t kLeaf = 32768, kSize = 3 * kLeaf + 70;
  std::mt19937 random(1);
  const auto place = [&] {
    const size_t edge = random() % 5 * kLeaf;
    return std::min<size_t>(kSize, random() % 2 == 0 ? edge : edge + random() % 200);
  };
  std::vector sets(2, PageSet(kSize));
  std::vector bits(2, boost::dynamic_bitset<>(kSize));
  for (int step = 0; step < 5000; ++step) {
    const size_t a = random() % 2, b = 1 - a, page = place() % kSize;
    const auto [begin, end] = std::minmax({place(), place()});
    const bool value = random() % 2 == 0;
    switch (random() % 8) {
      case 0:
        sets[a] |= sets[b], bits[a] |= bits[b];
        break;
      case 1:
        sets[a] -= sets[b], bits[a] -= bits[b];
        break;
      case 2:
        sets[a] = ~sets[b], bits[a] = ~bits[b];
        break;
      case 3:
      case 4:
        ASSERT_EQ(sets[a].test_set(page, value), bits[a].test_set(page, value));
        break;
      default: {
        const auto before = bits[a];
        bits[a].set(begin, end - begin, value);
        ASSERT_EQ(sets[a].set(begin, end - begin, value), (before ^ bits[a]).count());
      }
    }
    ASSERT_EQ(sets[a].count(), bits[a].count()) << step;
    ASSERT_EQ(sets[a].find_first(), bits[a].find_first()) << step;
    const size_t next = bits[a].find_next(page);
    ASSERT_EQ(sets[a].find_from(page + 1, end), next < end ? next : PageSet::npos) << step;
  }
}

}  // namespace
}  // namespace gangway::page
