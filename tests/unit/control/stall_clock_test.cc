#include "control/state/stall_clock.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

using enum StallClock::Moves;

class StallClockTest : public testing::Test {
 protected:
  void pass(Duration time, StallClock::Moves moves) {
    clock_.tick(now_, moves);
    clock_.tick(now_ += time, moves);
  }
  void work(Duration time, StallClock::Moves moves) {
    pass(time, moves);
    clock_.note_work(now_);
  }

  Time now_{1h};
  StallClock clock_{now_};
};

TEST_F(StallClockTest, AnOpenMoveIsNoProgressByItself) {
  pass(100s, kSome);
  EXPECT_EQ(clock_.stalled_for(), 100s);
  clock_.note_work(now_ - 30s);
  EXPECT_EQ(clock_.stalled_for(), 30s);
  clock_.note_work(now_ - 1h);
  EXPECT_EQ(clock_.stalled_for(), 30s);
}

TEST_F(StallClockTest, ASlowMoveIsNotHurriedByAnEarlierWait) {
  pass(110s, kNone);
  work(1s, kSome);
  for (int i = 0; i < 100; ++i) {
    pass(50s, kSome);
    EXPECT_EQ(clock_.stalled_for(), 50s);
    clock_.note_work(now_);
  }
}

TEST_F(StallClockTest, TheWaitsBetweenFailedAttemptsAddUp) {
  for (int i = 0; i < 4; ++i) {
    work(10min, kSome);
    work(1s, kNone);  // its last pages
    pass(29s, kNone);
  }
  EXPECT_EQ(clock_.stalled_for(), 2min);
  EXPECT_TRUE(clock_.has_run_out());
  clock_.restart(now_);
  EXPECT_EQ(clock_.stalled_for(), 0s);
}

TEST_F(StallClockTest, RetriesUseUpTheTimeButTheLastOneMayFinish) {
  for (int i = 0; i < 100; ++i) work(10s, kOnlyRetries);
  EXPECT_FALSE(clock_.allows_retries());
  EXPECT_FALSE(clock_.has_run_out());
  pass(0s, kNone);
  EXPECT_TRUE(clock_.has_run_out());
}

TEST_F(StallClockTest, FirstAttemptsAreNotFreeWhileTheyHang) {
  work(1s, kSome);
  pass(60s, kSome);
  clock_.note_abort();
  pass(1s, kNone);
  work(1s, kSome);
  pass(57s, kSome);
  EXPECT_FALSE(clock_.has_run_out());
  pass(1s, kSome);
  EXPECT_TRUE(clock_.has_run_out());
}

TEST_F(StallClockTest, CopyingAnImageIsProgress) {
  for (int i = 0; i < 100; ++i) work(50s, kNone);
  EXPECT_EQ(clock_.stalled_for(), 0s);
}

}  // namespace
}  // namespace gangway::control
