// Moves of a guest whose hypervisor chooses the moment of its pause, as QEMU does, or dies.
#include <thread>

#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::MoveRecord;
using State = ScriptedCopy::State;

class Hypervisor : public testing::Test {
 protected:
  SmallCluster cluster_{{"a1", "b1", "b2"}};
  ScriptedGuest& guest_ = cluster_.boot("a1", pages_from(1, 100));
};

TEST_F(Hypervisor, WhatIsWrittenOnItsWayToThePauseIsSentBeforeIt) {
  int calls = 0;
  guest_.cues.on_approach = [&] {
    if (++calls == 1) guest_.on("a1").write(0, pages_from(1000, 50));
    return calls == 3;
  };
  const MoveRecord move = cluster_.move(guest_, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  EXPECT_EQ(move.stats().pause().final_pages(), 0);
}

TEST_F(Hypervisor, GuestIsResumedIfItFailsAfterStoppingIt) {
  guest_.cues.on_approach = [&]() -> bool {
    guest_.on("a1").state = State::kPaused;
    throw Error(Error::kCorrupt, "its stream was cut short");
  };
  const MoveRecord move = cluster_.move(guest_, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(move.reason(), "its stream was cut short");
  EXPECT_TRUE(guest_.runs_on("a1"));
}

TEST_F(Hypervisor, DeathAtTheDestinationEndsTheMoveThoughNoPageIsSent) {
  guest_.cues.on_approach = [&] {
    guest_.on("b1").state = State::kDestroyed;
    std::this_thread::sleep_for(10ms);
    return false;
  };
  const MoveRecord move = cluster_.move(guest_, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_THAT(move.reason(), testing::HasSubstr("new instance has died"));
  EXPECT_EQ(guest_.on("a1").pauses, 0);
}

TEST_F(Hypervisor, PagesForAnInstanceThatHasDiedCrossOnlyOnce) {
  guest_.cues.on_approach = [&] {
    if (guest_.on("b1").state.exchange(State::kDestroyed) != State::kDestroyed) {
      guest_.on("a1").write(0, pages_from(1000, 50));
    }
    return false;
  };
  EXPECT_EQ(cluster_.move(guest_, "b1").outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(cluster_.arrivals('b'), cluster_.distinct_arrivals('b'));
}

}  // namespace
}  // namespace gangway
