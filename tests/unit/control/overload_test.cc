#include "control/overload.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

proto::HostRecord host(uint64_t processors, uint32_t cores) {
  proto::HostRecord record;
  record.set_processors(processors);
  record.set_name("host");
  record.set_cores(cores);
  return record;
}

class Overloads : public testing::Test {
 protected:
  // Starts as many moves as fit, in place of the last ones.
  size_t fill(Overload::Ends ends) {
    slots_.clear();
    while (overload_.has_room(ends, false, now_)) slots_.push_back(overload_.take(ends, false));
    ordered_ = now_ += 1ms;
    return slots_.size();
  }
  size_t fill() { return fill(ends_); }
  void pause(double share) { overload_.note_pause(ends_, share, ordered_, now_); }
  void wait(Duration core_wait, int seconds) {
    while (seconds-- > 0) overload_.note_core_wait(small_, core_wait, 1min, now_ += 1s);
  }

  const proto::HostRecord small_ = host(1, 3), large_ = host(2, 64);
  const Overload::Ends ends_{&small_, nullptr};
  Overload overload_;
  std::vector<Overload::Slot> slots_;
  Time now_ = Time() + 1h, ordered_;
};

TEST_F(Overloads, EitherEndLimitsTheMoves) {
  EXPECT_EQ(fill({&small_, &large_}), 6);
  EXPECT_EQ(fill({&large_, &small_}), 6);
}

TEST_F(Overloads, HostsThatShareTheirCoresShareALimit) {
  proto::HostRecord housemate = small_;
  housemate.set_name("another");
  EXPECT_EQ(fill({&small_, &housemate}), 3);
}

TEST_F(Overloads, LatePausesOfOneWaveCutOnceAndNeverToNothing) {
  wait(1ms, 1);
  for (const size_t moves : {6, 3, 1, 1}) {
    EXPECT_EQ(fill(), moves);
    for (size_t i = 0; i < moves; ++i) pause(2);
  }
  wait(0s, 20);
  EXPECT_GE(fill(), 6) << "large moves have too few pauses to bring it back";
}

TEST_F(Overloads, ALongPauseCountsOnlyWhileCoresAreShort) {
  fill();
  pause(0.8);
  EXPECT_EQ(fill(), 6);
  wait(1ms, 1);
  pause(0.8);
  EXPECT_LT(fill(), 6);
  for (int i = 0; i < 100; ++i) pause(0.1);
  EXPECT_GT(fill(), 6);
}

TEST_F(Overloads, IdleCoresGetMoreMovesAndKeepOneEachWhateverThePauses) {
  fill();
  wait(0s, 1);
  EXPECT_GT(fill(), 6);
  for (int wave = 0; wave < 5; ++wave) {
    fill();
    pause(2);
  }
  EXPECT_EQ(fill(), small_.cores());
}

TEST_F(Overloads, AStarvedHostStartsFewerWhateverThePauseLimit) {
  fill();
  wait(100ms, 1);
  EXPECT_EQ(fill(), 1);
  EXPECT_FALSE(overload_.has_room_for_redirect(small_, now_));
  now_ += 1min;
  EXPECT_EQ(fill(), 3);
}

TEST_F(Overloads, AMoveCanHaveItsMachinesToItself) {
  Overload::Slot slot = overload_.take(ends_, false);
  EXPECT_FALSE(overload_.has_room(ends_, true, now_));
  slot = overload_.take(ends_, true);
  EXPECT_EQ(fill(), 0);
  slot.reset();
  EXPECT_TRUE(overload_.has_room(ends_, true, now_));
}

}  // namespace
}  // namespace gangway::control
