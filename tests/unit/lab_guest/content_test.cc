#include <fstream>

#include "unit/lab_guest/fixture.h"

namespace lab {
namespace {

TEST(Content, CompressesAsAskedAndAsRealMemoryDoes) {
  for (double ratio = 1; ratio < 14; ratio *= 1.11) {
    const Memory memory = memory_of(spec_of("a", {{"compress", ratio}, {"memory", 4 << 20}}));
    const double batched = compressed(memory);
    EXPECT_NEAR(memory.size() / batched / ratio, 1, 0.03) << ratio;
    EXPECT_LT(compressed(memory, 1) / batched, 1.2) << ratio;
    EXPECT_GT(compressed(memory, kBatchPages, 3) / batched, 0.9) << ratio;
  }
}

TEST(Content, KeepsItsRatioUnderTheUsualWrites) {
  const Spec spec =
      spec_of("a", {{"compress", 2.5}, {"writes", {{"patch", 0.66}, {"fresh", 0.34}}}});
  const Memory memory = memory_of(spec, 200000);
  EXPECT_NEAR(memory.size() / compressed(memory) / 2.5, 1, 0.05);
}

TEST(Content, DependsOnTheSeedAndTheNameAlone) {
  Spec spec = spec_of("a", {{"compress", 32}});
  const Memory memory = memory_of(spec);
  EXPECT_TRUE(memory == memory_of(spec));
  auto all = distinct_pages(memory);
  all.merge(distinct_pages(memory_of(spec_of("b", {{"compress", 32}}))));
  spec.seed = 2;
  all.merge(distinct_pages(memory_of(spec)));
  EXPECT_EQ(all.size(), 3 * 4096);
}

TEST(Layout, TakesNoPoolPageTwiceUntilItHasThemAll) {
  const Memory once = memory_of(spec_of("a", {{"zero", 0.25}, {"pools", {{"skewed", 0.75}}}}));
  EXPECT_EQ(std::ranges::count(pages_of(once), kZeroPage), 1024);
  EXPECT_EQ(distinct_pages(once).size(), 3072);
  const auto twice = pages_of(memory_of(spec_of("a", {{"pools", {{"small", 0.25}}}})));
  const auto pool = distinct_pages(memory_of(spec_of("b", {{"pools", {{"small", 1}}}})));
  ASSERT_EQ(pool.size(), 512);
  for (const auto& page : pool) ASSERT_EQ(std::ranges::count(twice, page), 2);
}

TEST(Layout, SharesPopularRunsAtAddressesOfItsOwn) {
  std::map<std::string, double> overlap;
  for (const char* pool : {"flat", "skewed"}) {
    int same_address = 0;
    for (int pair = 0; pair < 16; ++pair) {
      const Json vms = {{"pools", {{pool, 0.25}}}, {"zero", 0.75}};
      const Memory a = memory_of(spec_of("a" + std::to_string(pair), vms));
      const auto in_a = distinct_pages(a);
      const auto at_a = pages_of(a);
      const auto b = pages_of(memory_of(spec_of("b" + std::to_string(pair), vms)));
      for (size_t i = 0; i < b.size(); ++i) {
        overlap[pool] += in_a.count(b[i]) / (16 * 1024.0);
        same_address += b[i] != kZeroPage && b[i] == at_a[i] ? 1 : 0;
      }
    }
    EXPECT_LT(same_address, 100);
  }
  EXPECT_NEAR(overlap["flat"], 0.25, 0.06);
  EXPECT_GT(overlap["skewed"], 0.4);
}

TEST(Layout, CutsOrPadsAnImage) {
  const std::string stem = testing::TempDir() + "image-" + std::to_string(getpid());
  std::ofstream(stem + "-7") << std::string(5000, 'x');
  for (const size_t size : {kPageSize, 3 * kPageSize}) {
    Memory expected(5000, 'x');
    expected.resize(size);
    EXPECT_EQ(memory_of(spec_of("a", {{"image", stem + "-{n}"}, {"memory", size}})), expected);
  }
  std::remove((stem + "-7").c_str());
}

}  // namespace
}  // namespace lab
