#include "control/drain/overdue_clock.h"

#include <gmock/gmock.h>

namespace gangway::control {
namespace {

// The seconds at which alarms begin, in the first 20 minutes.
std::vector<int> alarms(uint64_t bytes, uint64_t cap, int result_every = 10'000) {
  OverdueClock clock{Time()};
  std::vector<int> seconds;
  for (int second = 1; second < 1200; ++second) {
    const Time time = Time() + second * 1s;
    if (second % result_every == 0) clock.restart(time);
    const bool was_overdue = clock.is_overdue();
    clock.tick(time, bytes, cap);
    if (clock.is_overdue() && !was_overdue) seconds.push_back(second);
  }
  return seconds;
}

TEST(OverdueClock, EachAlarmDoublesTheWait) {
  EXPECT_THAT(alarms(0, 1e9), testing::ElementsAre(120, 144 + 240, 408 + 480));
}

TEST(OverdueClock, AllowsForLargeGuestsLowCapsAndResults) {
  EXPECT_THAT(alarms(20e9, 1e10), testing::ElementsAre(1120));
  EXPECT_THAT(alarms(250e6, 8e6), testing::ElementsAre(1120));
  EXPECT_THAT(alarms(0, 1e9, 100), testing::IsEmpty());
}

}  // namespace
}  // namespace gangway::control
