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

// Asks for a throttle every so often, as a move does, until `end`.
void keep_asking(SlowdownMeter& meter, double share, Time from, Time end, Duration every = 150ms) {
  for (; from < end; from += every) {
    const Time until = meter.may_last_until(from, share);
    meter.note_throttle(from, until > from ? share : 0, until);
  }
}

TEST(SlowdownMeter, NoThrottlePassesTheLimitHoweverLateItIsRenewed) {
  const Time start = Time() + 1h;
  for (const double limit : {0.0, 0.05, 0.3, 0.9}) {
    for (const Duration every : {Duration(10ms), Duration(150ms), Duration(1900ms)}) {
      SlowdownMeter meter(limit, start);
      keep_asking(meter, 0.99, start, start + 30s, every);
      EXPECT_LE(meter.worst(), limit);
      EXPECT_GE(meter.worst(), 0.7 * limit) << "it may use most of the limit";
    }
  }
}

TEST(SlowdownMeter, TheSteadyThrottleIsNeverInterrupted) {
  const Time start = Time() + 1h;
  SlowdownMeter meter(0.3, start);
  keep_asking(meter, meter.steady_throttle(), start + 5s, start + 35s);
  meter.note_throttle(start + 35s, 0);
  EXPECT_EQ(meter.time_throttled(), 30s);
  EXPECT_EQ(meter.last_end(), start + 35s);
}

TEST(SlowdownMeter, TwoMovesInARowKeepTheLimitTogether) {
  const Time start = Time() + 1h, between = start + 6200ms;
  SlowdownMeter first(0.3, start), second(0.3, between), both;
  keep_asking(first, 0.99, start + 5s, between);
  keep_asking(second, 0.99, between, between + 20s);
  for (Time at = start; at < between + 25s; at += 10ms)
    both.note_throttle(at, (at < between ? first : second).throttle_at(at));
  EXPECT_LE(both.worst(), 0.3);
}

}  // namespace
}  // namespace gangway::move
