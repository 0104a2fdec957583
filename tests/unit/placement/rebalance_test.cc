#include "placement/rebalance.h"

#include <gmock/gmock.h>

namespace gangway::placement {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Host 0 has two guests under way, hosts 1 and 2 have one each, and the uplink needs 40 s more.
Arrivals rack(double first_speed, double other_speed) {
  return {.hosts = {{first_speed}, {other_speed}, {other_speed}},
          .guests = {{0, 5e9, 0.6, 0, true},
                     {0, 4e9, 0.6, 0, true},
                     {1, 5e9, 0.6, 0, true},
                     {2, 2e9, 0.6, 0, true}},
          .uplink_seconds = 40};
}

std::vector<std::pair<int, int>> changes(const Arrivals& arrivals, int full_host = -1) {
  std::vector<std::pair<int, int>> made;
  rebalance(arrivals, [&](int guest, int host) {
    if (host != full_host) made.emplace_back(guest, host);
    return host != full_host;
  });
  return made;
}

TEST(Rebalance, ALateHostLosesAsFewGuestsAsWillDo) {
  EXPECT_THAT(changes(rack(100e6, 240e6)), ElementsAre(Pair(testing::Lt(2), 2)));
  EXPECT_THAT(changes(rack(100e6, 240e6), /*full_host=*/2), ElementsAre(Pair(testing::Lt(2), 1)));
}

TEST(Rebalance, AHostThatIsSlowerButInTimeKeepsItsGuests) {
  EXPECT_THAT(changes(rack(140e6, 240e6)), IsEmpty());
}

TEST(Rebalance, ARackThatIsSlowAsAWholeIsLeftAlone) {
  EXPECT_FALSE(is_uneven(rack(9e6, 11e6).hosts));
  EXPECT_THAT(changes(rack(9e6, 11e6)), IsEmpty());
}

TEST(Rebalance, AMoveThatItsSourceHoldsBackStays) {
  Arrivals arrivals = rack(100e6, 240e6);
  for (auto& guest : arrivals.guests) guest.source_seconds = 50;
  EXPECT_THAT(changes(arrivals), IsEmpty());
}

TEST(Rebalance, AMoveThatIsNearlyDoneStays) {
  Arrivals arrivals = rack(30e6, 240e6);
  arrivals.uplink_seconds = 0;
  for (auto& guest : arrivals.guests) guest.share_left = 0.05;
  EXPECT_THAT(changes(arrivals), IsEmpty());
}

TEST(Rebalance, AMoveThatIsHalfDoneLeavesOnlyAHostThatIsFoundSlow) {
  Arrivals arrivals = rack(30e6, 240e6);
  arrivals.guests = {{0, 8e9, 0.46, 0, true}};
  arrivals.uplink_seconds = 5;
  EXPECT_THAT(changes(arrivals), IsEmpty());
  arrivals.hosts[0].is_slow = true;
  EXPECT_THAT(changes(arrivals), ElementsAre(Pair(0, 1)));
}

TEST(Rebalance, AGuestThatHasNotStartedGoesFirst) {
  Arrivals arrivals = rack(120e6, 240e6);
  arrivals.guests[1] = {.host = 0, .work = 3e9};
  EXPECT_THAT(changes(arrivals), ElementsAre(Pair(1, 2)));
}

TEST(Rebalance, ASlowHostLosesAllItsGuestsBeforeAnythingIsMeasured) {
  Arrivals arrivals = rack(0, 0);
  arrivals.hosts[0].is_slow = arrivals.hosts[2].is_slow = true;
  EXPECT_THAT(changes(arrivals), testing::UnorderedElementsAre(Pair(0, 1), Pair(1, 1), Pair(3, 1)));
  EXPECT_THAT(changes(arrivals, /*full_host=*/1), IsEmpty());
}

TEST(SpeedMeter, OnlyMovesThatHaveLongNotWaitedShowAHostsLimit) {
  SpeedMeter waiting, working;
  for (int second = 0; second < 10; ++second) {
    EXPECT_NEAR(working.seen(), second < 2 ? 0 : 20e6, 1);
    EXPECT_EQ(working.is_at_its_limit(), second >= 6);
    EXPECT_FALSE(waiting.is_at_its_limit());
    waiting.observe(1, 20e6, second < 4 ? 0.3 : 1);
    working.observe(1, 20e6, 0.3);
  }
}

}  // namespace
}  // namespace gangway::placement
