#include "move/slowdown_meter.h"

#include <gtest/gtest.h>

namespace gangway::move {
namespace {

TEST(SlowdownMeter, FindsTheWorstFiveSecondsAndNotTheHardestMoment) {
  const Time start = Time() + 1h;
  SlowdownMeter meter;
  EXPECT_EQ(meter.worst(), 0);
  meter.note_throttle(start, 0.2);
  meter.note_throttle(start + 20s, 0.9);
  meter.note_throttle(start + 21s, 0);
  EXPECT_NEAR(meter.worst(), (4 * 0.2 + 0.9) / 5, 1e-9);
}

}  // namespace
}  // namespace gangway::move
