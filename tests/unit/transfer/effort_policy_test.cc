#include "transfer/effort_policy.h"

#include <gmock/gmock.h>

namespace gangway::transfer {
namespace {

using Level = EffortPolicy::Level;

class Effort : public testing::Test {
 protected:
  // Sends a thousand pulls, and counts the last five hundred by their level.
  std::map<std::optional<Level>, int> send(
      double saving, const std::function<double(std::optional<Level>)>& idle_share) {
    std::map<std::optional<Level>, int> counts;
    for (int pull = 0; pull < 1000; ++pull) {
      const auto level = policy_.choose(256);
      policy_.on_reply(256, idle_share(level));
      if (level) policy_.on_ack(100'000 * (1 - saving), 100'000);
      if (pull >= 500) ++counts[level];
    }
    return counts;
  }
  static double full(std::optional<Level> /*level*/) { return 0.03; }
  static double partly_idle(std::optional<Level> /*level*/) { return 0.2; }

  EffortPolicy policy_;
};

TEST_F(Effort, FollowsTheBottleneckBothWays) {
  EXPECT_EQ(send(0.2, full)[Level::kThorough], 500);
  EXPECT_EQ(send(0.2, partly_idle)[std::nullopt], 500);
  EXPECT_EQ(send(0.2, full)[Level::kThorough], 500);
}

TEST_F(Effort, MostlyKeepsToTheLevelThatTheHostCanAfford) {
  auto counts = send(0.2, [](auto level) { return level == Level::kThorough ? 0.4 : 0; });
  EXPECT_GE(counts[Level::kFast], 370);
  EXPECT_EQ(counts[std::nullopt], 0);
}

TEST_F(Effort, AHostThatIsShortOfCoresSeldomSearches) {
  EXPECT_GE(send(0.2, [](auto level) { return level ? 0.6 : 0.05; })[std::nullopt], 450);
}

TEST_F(Effort, OnlyProbesWhileNothingIsSaved) {
  EXPECT_NEAR(send(0.01, full)[std::nullopt], 500 - 500.0 / EffortPolicy::kProbeRatio, 1);
  EXPECT_EQ(send(0.1, full)[Level::kThorough], 500);
}

}  // namespace
}  // namespace gangway::transfer
