#include "control/drain/stall_clock.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

class StallClockTest : public testing::Test {
 protected:
  void pass(Duration time, bool is_moving) {
    clock_.tick(now_, is_moving);
    clock_.tick(now_ += time, is_moving);
  }
  void work(Duration time, bool is_moving) {
    pass(time, is_moving);
    clock_.note_work(now_);
  }

  Time now_{1h};
  StallClock clock_{now_};
};

TEST_F(StallClockTest, AnOpenMoveIsNoProgressByItself) {
  pass(100s, /*is_moving=*/true);
  EXPECT_EQ(clock_.stalled_for(), 100s);
  clock_.note_work(now_ - 30s);
  EXPECT_EQ(clock_.stalled_for(), 30s);
  clock_.note_work(now_ - 1h);
  EXPECT_EQ(clock_.stalled_for(), 30s);
}

TEST_F(StallClockTest, ASlowMoveIsNotHurriedByAnEarlierWait) {
  pass(110s, /*is_moving=*/false);
  work(1s, /*is_moving=*/true);
  for (int i = 0; i < 100; ++i) {
    pass(50s, /*is_moving=*/true);
    EXPECT_EQ(clock_.stalled_for(), 50s);
    clock_.note_work(now_);
  }
}

TEST_F(StallClockTest, TheWaitsBetweenFailedAttemptsAddUp) {
  for (int i = 0; i < 4; ++i) {
    work(10min, /*is_moving=*/true);
    work(1s, /*is_moving=*/false);  // its last pages
    pass(29s, /*is_moving=*/false);
  }
  EXPECT_EQ(clock_.stalled_for(), 2min);
  clock_.restart(now_);
  EXPECT_EQ(clock_.stalled_for(), 0s);
}

TEST_F(StallClockTest, CopyingAnImageIsProgress) {
  for (int i = 0; i < 100; ++i) work(50s, /*is_moving=*/false);
  EXPECT_EQ(clock_.stalled_for(), 0s);
}

}  // namespace
}  // namespace gangway::control
