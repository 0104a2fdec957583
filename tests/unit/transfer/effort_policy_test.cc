#include "transfer/effort_policy.h"

#include <gmock/gmock.h>

namespace gangway::transfer {
namespace {

using Level = EffortPolicy::Level;

class Effort : public testing::Test {
 protected:
  // Sends a thousand pulls, and counts the last five hundred by their level.
  std::map<std::optional<Level>, int> send(
      double saving, const std::function<bool(std::optional<Level>)>& queues) {
    std::map<std::optional<Level>, int> counts;
    for (int pull = 0; pull < 1000; ++pull) {
      const auto level = policy_.choose(256);
      policy_.on_reply(256, queues(level));
      if (level) policy_.on_ack(100'000 * (1 - saving), 100'000);
      if (pull >= 500) ++counts[level];
    }
    return counts;
  }
  static bool always(std::optional<Level> /*level*/) { return true; }
  static bool never(std::optional<Level> /*level*/) { return false; }

  EffortPolicy policy_;
};

TEST_F(Effort, FollowsTheBottleneckBothWays) {
  EXPECT_EQ(send(0.2, always)[Level::kThorough], 500);
  EXPECT_EQ(send(0.2, never)[std::nullopt], 500);
  EXPECT_EQ(send(0.2, always)[Level::kThorough], 500);
}

TEST_F(Effort, MostlyKeepsToTheLevelThatTheHostCanAfford) {
  auto counts = send(0.2, [](auto level) { return level != Level::kThorough; });
  EXPECT_GE(counts[Level::kFast], 370);
  EXPECT_EQ(counts[std::nullopt], 0);
}

TEST_F(Effort, OnlyProbesWhileNothingIsSaved) {
  EXPECT_NEAR(send(0.01, always)[std::nullopt], 500 - 500.0 / EffortPolicy::kProbeRatio, 1);
  EXPECT_EQ(send(0.1, always)[Level::kThorough], 500);
}

}  // namespace
}  // namespace gangway::transfer
