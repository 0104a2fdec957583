#include "rack/holds.h"

#include <gtest/gtest.h>

#include <random>

namespace gangway::rack {
namespace {

constexpr Time kStart = Time() + 1h;

uint64_t limit_in(const Holds::Limits& limits) { return limits.empty() ? 0 : limits[0].bytes(); }

// A write that fails may take effect at any time, until a later one has succeeded.
TEST(Holds, NeverPassAnyLimitThatTheLedgerMayHave) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Holds holds({}, /*is_complete=*/true, kStart);
    holds.set_least_limit(10);
    std::vector<uint64_t> may_be_stored{0};
    bool is_writing = false;
    uint64_t held = 0, granted = 0;
    for (Time now = kStart; now < kStart + 5min; now += random() % 300 * 1ms) {
      const uint64_t bytes = random() % (uint64_t{2} << random() % 10);
      const uint64_t part = std::min(held, random() % 2 == 0 ? held : bytes);
      switch (random() % 6) {
        case 0:
          if (!holds.try_hold("h", bytes, now)) break;
          held += bytes;
          granted += bytes;
          break;
        case 1:
          holds.release("h", part);
          held -= part;
          if (random() % 4 == 0) holds.doubt("h", part, now + 4s);
          break;
        case 2:
          held += holds.adopt("h", bytes, now);
          break;
        case 3:
          holds.advance(now);
          break;
        default:
          if (is_writing) {
            const bool is_stored = random() % 3 != 0;
            holds.end_write(is_stored);
            if (is_stored) may_be_stored = {may_be_stored.back()};
          } else {
            may_be_stored.push_back(limit_in(holds.begin_write()));
          }
          is_writing = !is_writing;
      }
      ASSERT_LE(held + holds.in_doubt(), std::ranges::min(may_be_stored)) << "seed " << seed;
    }
    EXPECT_GT(granted, 1000) << "seed " << seed;
  }
}

TEST(Holds, LowerALimitAfterABurstAndDropAHolderThatHasStopped) {
  Holds holds({}, /*is_complete=*/true, kStart);
  holds.set_least_limit(10);
  const auto write = [&] {
    const uint64_t limit = limit_in(holds.begin_write());
    holds.end_write(true);
    return limit;
  };
  EXPECT_FALSE(holds.try_hold("h", 1000, kStart));
  EXPECT_EQ(write(), 2000);
  EXPECT_TRUE(holds.try_hold("h", 1000, kStart));
  EXPECT_FALSE(holds.has_news());
  holds.release("h", 1000);
  Time now = kStart;
  while (now < kStart + 5s) now = holds.advance(now);
  EXPECT_EQ(write(), 10);
  while (now < kStart + 15s) now = holds.advance(now);
  EXPECT_EQ(now, Time::max());
  EXPECT_EQ(write(), 0);
}

TEST(Holds, PassASilentHoldersLimitOnUnchanged) {
  Holds::Limits limits;
  limits.Add()->set_name("h");
  limits[0].set_bytes(500);
  for (int leader = 0; leader < 3; ++leader) {
    Holds holds(limits, /*is_complete=*/true, kStart + 1min);
    holds.set_least_limit(1000);
    holds.advance(kStart + 30s);
    limits = holds.begin_write();
  }
  EXPECT_EQ(limit_in(limits), 500);
}

}  // namespace
}  // namespace gangway::rack
