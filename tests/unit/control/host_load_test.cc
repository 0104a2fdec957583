#include "control/plan/host_load.h"

#include <gtest/gtest.h>

#include <deque>

#include "placement/placement.h"

namespace gangway::control {
namespace {

class HostLoadTest : public testing::Test {
 protected:
  const proto::HostRecord* host(uint32_t cores, uint64_t processors) {
    proto::HostRecord& record = hosts_.emplace_back();
    record.set_cores(cores);
    record.set_processors(processors);
    return &record;
  }

  HostLoad::Move domain(uint32_t cores) {
    return {.source = host(cores, hosts_.size()),
            .destination = host(cores, hosts_.size()),
            .is_domain = true};
  }

  static double seconds(const HostLoad::Move& move, int count) {
    HostLoad load;
    for (int i = 0; i < count; ++i) load.add(move);
    return load.seconds();
  }

 private:
  std::deque<proto::HostRecord> hosts_;
};

TEST_F(HostLoadTest, DomainsWithoutPagesTakeTimeHoweverManyCoresTheirHostsHave) {
  const double one = seconds(domain(512), 1);
  EXPECT_GT(one, 0.2);
  EXPECT_EQ(seconds(domain(512), 2), one);
  EXPECT_GE(seconds(domain(512), 160), 10 * one);
}

TEST_F(HostLoadTest, HalfTheCoresTakeTwiceAsLong) {
  HostLoad::Move few = domain(2);
  HostLoad::Move more = domain(4);
  few.work = more.work = 1e9;
  EXPECT_NEAR(seconds(few, 20), 2 * seconds(more, 20), 1e-6);
}

TEST_F(HostLoadTest, BusyGuestsSlowTheMovesButDoNotStopThem) {
  HostLoad::Move move = domain(8);
  move.work = 1e9;
  const double idle = seconds(move, 20);
  move.free_destination_cores = 0;
  EXPECT_GT(seconds(move, 20), 1.5 * idle);
  EXPECT_LT(seconds(move, 20), 3 * idle);
}

TEST_F(HostLoadTest, HostsThatShareTheirCoresCountThemOnce) {
  HostLoad apart;
  HostLoad together;
  for (int pair = 0; pair < 8; ++pair) {
    const HostLoad::Move own = domain(1);
    const HostLoad::Move shared{.source = host(1, 7), .destination = host(1, 7), .is_domain = true};
    for (int i = 0; i < 20; ++i) {
      apart.add(own);
      together.add(shared);
    }
  }
  EXPECT_GT(together.seconds(), 8 * apart.seconds());
}

TEST_F(HostLoadTest, ADomainsMemoryCostsMostOfItsTimeEvenIfNoneCrosses) {
  const placement::Content content{.nonzero_bytes = 8e9};
  HostLoad::Move move = domain(8);
  move.nonzero_bytes = content.nonzero_bytes;
  move.work = content.host_work(content.nonzero_bytes / 2);
  const double sent = seconds(move, 20);
  move.work = content.host_work(0);
  const double shared = seconds(move, 20);
  EXPECT_GT(shared, sent / 2);
  move.staged_bytes = content.nonzero_bytes;
  EXPECT_GT(seconds(move, 20), 1.2 * shared);
}

TEST_F(HostLoadTest, AGroupThatMovesOneByOneTakesTheSumOfItsMoves) {
  proto::GroupRecord group;
  HostLoad::Move move = domain(64);
  move.group = &group;
  move.uplink_seconds = 2;
  EXPECT_EQ(seconds(move, 6), seconds(move, 1));
  group.set_max_moving(1);
  EXPECT_NEAR(seconds(move, 6), 6 * seconds(move, 1), 1e-6);
}

TEST_F(HostLoadTest, AMoveThatHasSentItsPagesIsNotDoneYet) {
  HostLoad::Move move = domain(4);
  move.work = 1e9;
  const double whole = seconds(move, 1);
  move.is_open = true;
  move.share_left = 0;
  EXPECT_GT(seconds(move, 1), 0);
  EXPECT_LT(seconds(move, 1), whole / 2);
}

}  // namespace
}  // namespace gangway::control
