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
    while (overload_.has_room(ends, false)) slots_.push_back(overload_.take(ends, false));
    ordered_ = now_ += 1ms;
    return slots_.size();
  }
  size_t fill() { return fill(ends_); }
  void pause(double share) { overload_.note_pause(ends_, share, ordered_, now_); }
  void wait(Duration core_wait, int seconds) {
    while (seconds-- > 0) overload_.note_core_wait(small_, core_wait, 1min, now_ += 1s);
  }

  const proto::HostRecord small_ = host(1, 4), large_ = host(2, 64);
  const Overload::Ends ends_{&small_, nullptr};
  Overload overload_;
  std::vector<Overload::Slot> slots_;
  Time now_ = Time() + 1h, ordered_;
};

TEST_F(Overloads, EitherEndLimitsTheMoves) {
  EXPECT_EQ(fill({&small_, &large_}), 8);
  EXPECT_EQ(fill({&large_, &small_}), 8);
}

TEST_F(Overloads, HostsThatShareTheirCoresShareALimit) {
  proto::HostRecord housemate = small_;
  housemate.set_name("another");
  EXPECT_EQ(fill({&small_, &housemate}), 4);
}

TEST_F(Overloads, LatePausesOfOneWaveCutOnceAndNeverToNothing) {
  for (const size_t moves : {8, 4, 2, 1, 1}) {
    EXPECT_EQ(fill(), moves);
    for (size_t i = 0; i < moves; ++i) pause(2);
  }
  wait(0s, 20);
  EXPECT_EQ(fill(), 8) << "large moves have too few pauses to bring it back";
}

TEST_F(Overloads, ALongPauseCountsOnlyWhileCoresAreShort) {
  fill();
  pause(0.8);
  EXPECT_EQ(fill(), 8);
  wait(1ms, 1);
  pause(0.8);
  EXPECT_LT(fill(), 8);
  for (int i = 0; i < 100; ++i) pause(0.1);
  EXPECT_GT(fill(), 8);
}

TEST_F(Overloads, AStarvedHostStartsFewerWhateverThePauseLimit) {
  fill();
  wait(100ms, 2);
  EXPECT_EQ(fill(), 2);
}

TEST_F(Overloads, AMoveCanHaveItsMachinesToItself) {
  Overload::Slot slot = overload_.take(ends_, false);
  EXPECT_FALSE(overload_.has_room(ends_, true));
  slot = overload_.take(ends_, true);
  EXPECT_EQ(fill(), 0);
  slot.reset();
  EXPECT_TRUE(overload_.has_room(ends_, true));
}

}  // namespace
}  // namespace gangway::control
