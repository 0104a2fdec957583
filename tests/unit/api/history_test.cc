#include "api/history.h"

#include <gtest/gtest.h>

namespace gangway::api {
namespace {

TEST(History, ADayLongDrainStaysSmallAndEvenlySpread) {
  constexpr int kDay = 86400;
  History history;
  Drain drain;
  drain.set_id("long");
  drain.add_uplinks()->set_out_bits_per_second(100);
  for (int second = 1; second <= kDay; ++second) {
    drain.set_elapsed_seconds(second);
    history.record(drain);
  }
  const UplinkHistory::Series series = history.of("long").uplinks(0);
  EXPECT_LE(series.seconds_size(), History::kMaxPoints);
  EXPECT_EQ(series.out_bits_per_second_size(), series.seconds_size());
  EXPECT_EQ(series.out_bits_per_second(0), 100);
  EXPECT_NEAR(series.seconds(series.seconds_size() / 2), kDay / 2.0, kDay / 20.0);
}

TEST(History, ForgetsTheOldestDrain) {
  History history;
  Drain drain;
  drain.add_uplinks();
  for (size_t i = 0; i <= History::kMaxDrains; ++i) {
    drain.set_id(std::to_string(i));
    history.record(drain);
  }
  EXPECT_EQ(history.of("0").uplinks_size(), 0);
  EXPECT_EQ(history.of("1").uplinks_size(), 1);
}

}  // namespace
}  // namespace gangway::api
