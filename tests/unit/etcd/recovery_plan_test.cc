#include "etcd/supervisor/recovery_plan.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace gangway::etcd {
namespace {

TEST(Revival, ALaterTermBeatsALongerLog) {
  const auto plan = plan_recovery(3, {{"a", {2, 90}}, {"b", {3, 10}}, {"c", {2, 80}}}, {}, 0);
  EXPECT_TRUE(plan.contains("a") && plan.contains("b") && !plan.contains("c"));
}

TEST(Revival, OnlyTheBestLogOfAnotherMemberShowsThatOneHasGivenUpItsSeat) {
  const auto has_vote = [](LogEnd own, LogEnd others, const std::string& witness,
                           size_t members = 3) {
    Logs logs{{"b", own}, {"c", others}};
    std::map<std::string, Seats> seats{{"b", {2, {}}}, {"c", {3, {}}}};
    seats[witness].unseated = {2};
    mark_unseated(members, logs, seats, {"a"});
    EXPECT_FALSE(logs["c"].has_no_vote);
    return !logs["b"].has_no_vote;
  };
  EXPECT_FALSE(has_vote({2, 80}, {2, 90}, "c"));
  EXPECT_FALSE(has_vote({2, 90}, {2, 90}, "c"));
  EXPECT_TRUE(has_vote({2, 91}, {2, 90}, "c"));
  EXPECT_TRUE(has_vote({2, 91}, {2, 90}, "b"));
  EXPECT_TRUE(has_vote({2, 80}, {2, 90}, "c", 4));
}

TEST(Revival, LaggardsAreNoMajorityOfTheVotersBeforeANewMemberHasJoined) {
  const Logs logs{{"a", {2, 70}}, {"b", {2, 80}}, {"c", {2, 90}}, {"d", {}}};
  const std::set<std::string> three{"a", "b", "c"}, four{"a", "b", "c", "d"};
  for (size_t round = 0; round < 6; ++round) {
    const Plan plan = plan_recovery(4, logs, {}, round, false, {{"b", three}, {"c", three}});
    EXPECT_TRUE(plan.contains("c") && plan.contains("a") != plan.contains("b")) << round;
  }
  EXPECT_EQ(plan_recovery(4, logs, {}, 0, false, {{"a", four}, {"b", four}, {"c", four}}).size(),
            3);
}

TEST(Revival, ComparesNoLogWithThatOfABackupWhichHasGoneItsOwnWay) {
  proto::SeenHistory backup;
  backup.mutable_history()->set_store(1);
  backup.mutable_history()->set_era(10);
  backup.set_era_began(1);
  backup.set_revision(50);
  proto::SeenHistory real = backup;
  real.set_revision(90);
  check_one_store({{"a", real}, {"b", backup}, {"c", {}}});

  proto::SeenHistory used = backup;
  proto::HistoryRecord::Era& ended = *used.mutable_history()->add_past();
  ended.set_id(10);
  ended.set_began(1);
  used.mutable_history()->set_era(11);
  used.set_era_began(51);
  used.set_revision(200);
  check_one_store({{"a", used}, {"b", backup}});
  EXPECT_THROW(check_one_store({{"a", real}, {"b", used}}), Error);
}

TEST(Revival, FoundsAStoreOnlyIfNoLogHasHistory) {
  EXPECT_EQ(plan_recovery(3, {{"a", {1, 3}}, {"b", {}}, {"c", {}}}, {}, 0).at("a"),
            proto::StartMember::BOOTSTRAP);
  EXPECT_THROW(plan_recovery(3, {{"a", {2, 4}}, {"b", {}}, {"c", {}}}, {}, 0), Error);
  EXPECT_THROW(plan_recovery(3, {{"b", {}}, {"c", {}}}, {"a"}, 0), Error);
}

TEST(Revival, ADamagedLogCountsAsALostDiskButNeverAsANewOne) {
  const LogEnd damaged{.damaged = true};
  EXPECT_NO_THROW(plan_recovery(3, {{"a", damaged}, {"b", {2, 9}}, {"c", {2, 9}}}, {}, 0));
  EXPECT_THROW(plan_recovery(3, {{"a", damaged}, {"b", damaged}, {"c", {2, 9}}}, {}, 0), Error);
  EXPECT_THROW(plan_recovery(3, {{"a", damaged}, {"b", {}}, {"c", {}}}, {}, 0), Error);
}

TEST(Revival, AMemberThatKeepsDyingIsPassedOverOnlyIfAnotherLogReachesAsFar) {
  const LogEnd dying{.term = 2, .index = 9, .keeps_dying = true};
  const auto from_log = proto::StartMember::FROM_LOG;
  const Plan others{{"b", from_log}, {"c", from_log}};
  EXPECT_EQ(plan_recovery(3, {{"a", dying}, {"b", {2, 9}}, {"c", {2, 8}}}, {}, 0), others);
  const Logs behind{{"a", dying}, {"b", {2, 8}}, {"c", {2, 8}}};
  EXPECT_THROW(plan_recovery(3, behind, {}, 0), Error);
  EXPECT_EQ(plan_recovery(3, behind, {"a"}, 0), others);
}

TEST(Revival, StartsNoBackupThatWasRestoredForOtherMembers) {
  const LogEnd alone{.term = 1, .index = 1, .has_records = true};
  const LogEnd of_three{.term = 1, .index = 3, .has_records = true};
  EXPECT_THROW(plan_recovery(3, {{"a", alone}, {"b", alone}, {"c", alone}}, {}, 0), Error);
  EXPECT_THROW(plan_recovery(3, {{"a", of_three}, {"b", of_three}, {"c", alone}}, {}, 0), Error);
  EXPECT_NO_THROW(plan_recovery(1, {{"a", alone}}, {}, 0));
}

TEST(Revival, NeverFoundsAStoreOverData) {
  const LogEnd restored{.term = 1, .index = 3, .has_records = true};
  const LogEnd without_log{.has_records = true};
  EXPECT_THROW(plan_recovery(3, {{"a", without_log}, {"b", {}}, {"c", {}}}, {}, 0), Error);
  EXPECT_THROW(plan_recovery(3, {{"a", restored}, {"b", restored}, {"c", {}}}, {}, 0), Error);
  const Plan plan = plan_recovery(3, {{"a", restored}, {"b", restored}, {"c", restored}}, {}, 0);
  for (const char* name : {"a", "b", "c"}) EXPECT_EQ(plan.at(name), proto::StartMember::FROM_LOG);
}

TEST(Revival, AMemberThatIsRejoiningIsNeitherTheBestLogNorALostDisk) {
  const LogEnd learner{.term = 2, .index = 99, .has_no_vote = true};
  const auto from_log = proto::StartMember::FROM_LOG;
  EXPECT_EQ(plan_recovery(3, {{"a", {2, 9}}, {"b", {2, 8}}, {"c", learner}}, {}, 0),
            (Plan{{"a", from_log}, {"b", from_log}}));
  EXPECT_EQ(plan_recovery(3, {{"a", {2, 9}}, {"b", {}}, {"c", {.has_no_vote = true}}}, {}, 0),
            (Plan{{"a", from_log}, {"b", proto::StartMember::EMPTY}}));
  EXPECT_EQ(plan_recovery(3, {{"a", {2, 9}}, {"c", learner}}, {"b"}, 0),
            (Plan{{"a", proto::StartMember::ALONE}}));
}

TEST(Revival, HalfOfAnEvenNumberStartFromTheirBestLogAlone) {
  const Plan alone{{"b", proto::StartMember::ALONE}};
  EXPECT_EQ(plan_recovery(2, {{"b", {2, 9}}}, {"a"}, 0), alone);
  EXPECT_EQ(plan_recovery(4, {{"a", {2, 8}}, {"b", {2, 9}}}, {"c", "d"}, 0), alone);
  EXPECT_THROW(plan_recovery(2, {{"b", {}}}, {"a"}, 0), Error);
  EXPECT_THROW(plan_recovery(4, {{"a", {}}, {"b", {2, 9}}}, {"c", "d"}, 0), Error);
  EXPECT_THROW(plan_recovery(3, {{"b", {2, 9}}}, {"a", "c"}, 0), Error);
}

TEST(Revival, OfFourOnlyOneLaggardStartsWhileOneIsRejoining) {
  const Logs logs{{"a", {2, 9}}, {"b", {2, 8}}, {"c", {2, 7}}, {"d", {.has_no_vote = true}}};
  const auto from_log = proto::StartMember::FROM_LOG;
  EXPECT_EQ(plan_recovery(4, logs, {}, 0), (Plan{{"a", from_log}, {"b", from_log}}));
}

TEST(Revival, OnlyTheBestLogHasItsPromotionCommitted) {
  const Logs logs{{"a", {.term = 2, .index = 9, .has_open_promotion = true}},
                  {"b", {}},
                  {"c", {.term = 2, .index = 10, .has_open_promotion = true}}};
  EXPECT_EQ(plan_recovery(3, logs, {}, 0),
            (Plan{{"a", proto::StartMember::FROM_LOG}, {"c", proto::StartMember::PROMOTING}}));
}

TEST(Revival, OfFiveOneMayBeRejoiningBesideOneThatHasLostItsTurn) {
  const Logs logs{{"a", {2, 9}},
                  {"b", {2, 8}},
                  {"c", {2, 8}},
                  {"d", {.term = 2, .index = 10, .has_no_vote = true}},
                  {"e", {.term = 2, .index = 5, .has_no_vote = true}}};
  const auto from_log = proto::StartMember::FROM_LOG;
  EXPECT_EQ(plan_recovery(5, logs, {}, 0),
            (Plan{{"a", from_log}, {"b", from_log}, {"c", from_log}}));
}

TEST(Revival, StartsNoEmptyMemberAtFirstIfTheLogsAreAMajority) {
  const LogEnd log{2, 9};
  const Logs logs{{"a", log}, {"b", log}, {"c", log}, {"d", {}}, {"e", {}}};
  EXPECT_EQ(plan_recovery(5, logs, {}, 0).size(), 3);
}

TEST(Revival, StartsAMajorityInWhichLaggardsAreAMinority) {
  const std::vector<LogEnd> choices{{}, {2, 5}, {2, 9}, {3, 7}};
  for (const size_t size : {3, 5}) {
    for (unsigned draw = 0; draw < 1U << (2 * size); ++draw) {
      std::map<std::string, LogEnd> logs;
      LogEnd best;
      size_t empty = 0;
      for (size_t i = 0; i < size; ++i) {
        best = std::max(best, logs[std::to_string(i)] = choices[draw >> (2 * i) & 3]);
        empty += (draw >> (2 * i) & 3) == 0;
      }
      if (empty >= majority_of(size)) continue;
      for (size_t round = 0; round < size; ++round) {
        const auto plan = plan_recovery(size, logs, {}, round);
        const size_t laggards = std::ranges::count_if(
            plan, [&](const auto& started) { return logs[started.first] < best; });
        EXPECT_GE(plan.size(), majority_of(size));
        EXPECT_LT(laggards, majority_of(size - 1));  // even while one member is rejoining
      }
    }
  }
}

}  // namespace
}  // namespace gangway::etcd
