#include "rack/running_moves.h"

#include <gmock/gmock.h>

namespace gangway::rack {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

class RunningMovesTest : public testing::Test {
 protected:
  void order(int count) {
    sync_request_.clear_orders();
    for (int id = 1; id <= count; ++id) {
      sync_request_.add_orders()->set_id(id);
      sync_request_.mutable_orders(id - 1)->set_source("source");
    }
  }
  void list_as_open(uint64_t id, float priority) {
    proto::OpenMove& move = *sync_request_.add_moves();
    move.set_id(id);
    move.set_source("source");
    move.set_priority(priority);
  }
  size_t start_all() {
    moves_.set_orders(sync_request_);
    while (moves_.take_order(now_) != nullptr) continue;
    return moves_.running().size();
  }
  void tell(uint64_t id, float share_left, const std::string& source = "source") {
    proto::MoveProgress progress;
    progress.set_id(id);
    progress.set_share_left(share_left);
    moves_.note_progress(progress, source, now_);
  }
  static auto has_left(float share) { return Property(&proto::MoveProgress::share_left, share); }

  proto::SyncRack sync_request_;
  RunningMoves moves_;
  Time now_ = Time() + 1h;
};

TEST_F(RunningMovesTest, EveryOrderStartsAtOnce) {
  order(100);
  EXPECT_EQ(start_all(), 100);
}

TEST_F(RunningMovesTest, AnOrderIsNotRepeatedBeforeTheCoordinatorCanHaveWithdrawnIt) {
  order(1);
  EXPECT_EQ(start_all(), 1);
  moves_.finished(1, now_);
  EXPECT_EQ(start_all(), 0);
  now_ += 10s;
  EXPECT_EQ(start_all(), 1);
}

TEST_F(RunningMovesTest, AWithdrawnOrderRunsOn) {
  order(2);
  start_all();
  order(0);
  EXPECT_EQ(start_all(), 2);
  EXPECT_FALSE(moves_.idle());
}

TEST_F(RunningMovesTest, OnlyAMovesOwnSourceIsBelievedOrGetsItsPriority) {
  order(1);
  list_as_open(1, 0.5);
  list_as_open(2, 1);
  start_all();
  for (const uint64_t id : {1, 2}) tell(id, 0.25, "another host");
  EXPECT_THAT(moves_.progress(now_), ElementsAre(has_left(1)));
  tell(1, 0.25);
  EXPECT_THAT(moves_.progress(now_), ElementsAre(has_left(0.25)));
  EXPECT_EQ(moves_.priority(1, "source"), 0.5);
  EXPECT_EQ(moves_.priority(1, "another host"), 0);
}

TEST_F(RunningMovesTest, AnEarlierLeadersMoveIsReportedForAsLongAsItsSourceTellsOfIt) {
  list_as_open(7, 0.5);
  EXPECT_EQ(start_all(), 0);
  EXPECT_EQ(moves_.priority(7, "source"), 0.5);
  EXPECT_THAT(moves_.progress(now_), IsEmpty());
  tell(7, 0.25);
  start_all();
  EXPECT_THAT(moves_.progress(now_ + 1s), ElementsAre(has_left(0.25)));
  EXPECT_THAT(moves_.progress(now_ + 3s), IsEmpty());
}

}  // namespace
}  // namespace gangway::rack
