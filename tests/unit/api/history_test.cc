#include "api/history.h"

#include <gtest/gtest.h>

namespace gangway::api {
namespace {

TEST(History, ADayLongDrainStaysSmallAndEvenlySpread) {
  constexpr int kDay = 86400;
  History history;
  DrainList all;
  Drain& drain = *all.add_drains();
  drain.set_id("long");
  drain.add_uplinks()->set_out_bits_per_second(100);
  for (int second = 1; second <= kDay; ++second) {
    drain.set_elapsed_seconds(second);
    history.record(all);
  }
  const UplinkHistory::Series series = history.of("long").uplinks(0);
  EXPECT_LE(series.seconds_size(), History::kMaxPoints);
  EXPECT_EQ(series.out_bits_per_second_size(), series.seconds_size());
  EXPECT_EQ(series.out_bits_per_second(0), 100);
  EXPECT_NEAR(series.seconds(series.seconds_size() / 2), kDay / 2.0, kDay / 20.0);
}

TEST(History, KeepsEveryOpenDrainAndTheLatestToFinish) {
  constexpr int kOpen = 250;
  History history;
  DrainList all;
  for (int i = 0; i < kOpen; ++i) {
    all.add_drains()->set_id(std::to_string(i));
    all.mutable_drains(i)->add_uplinks();
  }
  const auto points_of = [&](int drain) {
    const UplinkHistory found = history.of(std::to_string(drain));
    return found.uplinks().empty() ? 0 : found.uplinks(0).seconds_size();
  };
  history.record(all);
  history.record(all);
  for (int i = 0; i < kOpen; ++i) ASSERT_EQ(points_of(i), 2);

  for (int i = History::kFinishedDrainsKept + 1; i > 0; --i) {
    all.mutable_drains(i)->set_state(proto::DrainRecord::FINISHED);
    history.record(all);
  }
  EXPECT_EQ(points_of(History::kFinishedDrainsKept + 1), 0);
  EXPECT_EQ(points_of(History::kFinishedDrainsKept), 3);
  EXPECT_EQ(points_of(0), 3 + History::kFinishedDrainsKept);
}

}  // namespace
}  // namespace gangway::api
