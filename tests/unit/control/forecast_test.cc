#include "control/plan/forecast.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

class ForecastTest : public testing::Test {
 protected:
  ForecastTest() { forecast_.observe(left_, now_); }
  void run(Duration length, double pace) {
    for (const Time end = now_ + length; now_ < end;) {
      forecast_.observe(left_ -= pace * 0.25, now_ += 250ms);
      forecast_.record(to_seconds(now_ - Time()));
    }
  }

  Forecast forecast_;
  double left_ = 100;
  Time now_;
};

TEST_F(ForecastTest, BeginsWithThePlanAndLearnsThePace) {
  EXPECT_EQ(forecast_.seconds_left(), 100);
  run(50s, 0.5);
  EXPECT_NEAR(forecast_.seconds_left(), 150, 3);
}

TEST_F(ForecastTest, DoesNotRepeatItselfWhileNothingMoves) {
  run(75s, 1);
  run(20s, 0);
  EXPECT_GT(forecast_.seconds_left(), 40);
  run(80s, 0);
  EXPECT_GT(forecast_.seconds_left(), 200);
}

TEST_F(ForecastTest, AdmitsThatItsLastMomentIsLong) {
  run(100s, 1);
  run(10s, 0);
  EXPECT_GE(forecast_.seconds_left(), 10);
}

TEST_F(ForecastTest, WaitsForTheSlowestMove) {
  run(99s, 1);
  forecast_.set_slowest_move(14);
  EXPECT_EQ(forecast_.seconds_left(), 14);
}

TEST_F(ForecastTest, TakesNeitherANewCapNorAnAbortForAChangeOfPace) {
  run(20s, 1);
  forecast_.rebase();
  forecast_.observe(left_ /= 2, now_ += 1h);
  EXPECT_NEAR(forecast_.seconds_left(), 40, 0.1);
  forecast_.observe(left_ += 10, now_);
  EXPECT_NEAR(forecast_.seconds_left(), 50, 0.1);
}

TEST_F(ForecastTest, KeepsABoundedHistoryOfTheWholeDrain) {
  run(1h, 0.01);
  const auto& history = forecast_.history();
  EXPECT_LE(history.size(), 128);
  EXPECT_EQ(history.front().elapsed_seconds(), 0.25);
  for (size_t i = 1; i < history.size(); ++i) {
    EXPECT_LT(history[i].elapsed_seconds() - history[i - 1].elapsed_seconds(), 3600 / 25);
  }
}

}  // namespace
}  // namespace gangway::control
