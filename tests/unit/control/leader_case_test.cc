#include "control/fleet/leader_case.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

constexpr Time kStart = Time() + 1h;

TEST(LeaderCase, BlamesTheHostThatKeepsTakingTheOffice) {
  LeaderCase facts;
  int64_t term = 0;
  for (const char* host : {"a", "hostile", "b", "hostile", "c"})
    facts.note_leader(host, ++term, kStart);
  EXPECT_FALSE(facts.judge({.of_any_drain = 11s}, kStart));
  EXPECT_EQ(facts.judge({.of_any_drain = 12s}, kStart).value().host, "hostile");
  EXPECT_FALSE(facts.judge({.of_any_drain = 20s}, kStart + 8s));
  facts.note_leader("c", term, kStart + 13s);
  EXPECT_FALSE(facts.judge({.of_any_drain = 25s}, kStart + 13s));
}

TEST(LeaderCase, BlamesNoLeaderForAStallElsewhereOrForAHostThatIsDown) {
  LeaderCase facts;
  facts.note_leader("a", 1, kStart);
  EXPECT_FALSE(facts.judge({.of_any_drain = 100s}, kStart));
  EXPECT_TRUE(
      facts.judge({.of_any_drain = 100s, .misses_hosts = true}, kStart).value().needs_witness);
}

TEST(LeaderCase, BlamesTwoLeadersForStalledOrdersBeforeTheDrainGivesUp) {
  LeaderCase facts;
  facts.note_leader("a", 1, kStart);
  std::vector<Duration> charged;
  for (Duration stalled{}; stalled < 2min; stalled += 1s) {
    const auto charge = facts.judge({stalled, stalled, /*misses_hosts=*/true}, kStart + stalled);
    if (charge && !charge->needs_witness) charged.push_back(stalled);
  }
  EXPECT_EQ(charged, (std::vector<Duration>{48s, 96s}));
}

TEST(LeaderCase, TellsADeadLeaderFromANewOneAndFromOneThatAnswersNotices) {
  LeaderCase facts;
  facts.note_leader("a", 1, kStart);
  EXPECT_FALSE(facts.has_lost_leader(false, 0, kStart));
  EXPECT_FALSE(facts.has_lost_leader(true, 7, kStart));
  EXPECT_FALSE(facts.has_lost_leader(true, 8, kStart + 1s));
  EXPECT_TRUE(facts.has_lost_leader(true, 8, kStart + 2s));
  EXPECT_TRUE(facts.has_lost_leader(false, 0, kStart + 2s));
}

}  // namespace
}  // namespace gangway::control
