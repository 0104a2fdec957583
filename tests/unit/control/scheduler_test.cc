#include <gmock/gmock.h>

#include "control/scheduler/decide.h"
#include "control/scheduler/meters.h"

namespace gangway::control {
namespace {

using Guest = Situation::Guest;
using Phase = Situation::Phase;
using Sending = Decision::Sending;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kLowCap = 100e6, kHighCap = 3125e6;  // bytes a second
constexpr int kHosts = 32;                            // in each of four racks
constexpr int kTo = 2 * kHosts;                       // the first host of the third
constexpr Pace kWaitsForTheUplink{
    .bytes_per_second = 25e6, .share_per_second = 0.02, .waiting = 0.9};
constexpr Pace kCrawls{.bytes_per_second = 1e5, .share_per_second = 1e-4};

class SchedulerTest : public testing::Test {
 protected:
  SchedulerTest() {
    set_cap(kLowCap);
    for (int host = 0; host < 4 * kHosts; ++host) {
      situation_.hosts.push_back({.rack = host / kHosts,
                                  .processors = 1U + host,
                                  .cores = 8,
                                  .spare_memory = 64 * int64_t{kGiB}});
    }
  }

  void set_cap(double cap) { situation_.caps.assign(4, cap); }
  Situation::Host& host(int number) { return situation_.hosts[number]; }
  Guest& guest(int number) { return situation_.guests[number]; }
  // Adds domains that wait. Without a `to`, each is planned for the next host of the third rack.
  Guest& add(int count, int from, double work = kGiB, int to = -1) {
    while (count-- > 0) {
      const int next = kTo + situation_.guests.size() % kHosts;
      situation_.guests.push_back({.source = from,
                                   .destination = to < 0 ? next : to,
                                   .is_domain = true,
                                   .memory = 2 * kGiB,
                                   .work = work,
                                   .bytes_left = work});
    }
    return situation_.guests.back();
  }
  void add_to_each_source(int count, double work = kGiB) {
    for (int source = 0; source < kHosts; ++source) add(count, source, work);
  }
  Decision decision() {
    const auto may = [&](int guest, int host) { return !forbidden_.contains({guest, host}); };
    const auto is_asked = [&](int guest, int host) { return asked_.contains({guest, host}); };
    return decide(situation_, {may, may, is_asked});
  }
  // Carries out a decision, and returns how many moves it has started.
  size_t start() {
    const Decision decided = decision();
    for (const auto& [number, to] : decided.starts) {
      guest(number).phase = Phase::kSending;
      guest(number).destination = to;
    }
    return decided.starts.size();
  }
  void for_open_moves(const std::function<void(Guest&)>& change) {
    for (Guest& each : situation_.guests) {
      if (each.phase != Phase::kWaiting) change(each);
    }
  }
  void show_pace(Pace pace) {
    for_open_moves([&](Guest& each) { each.pace = pace; });
  }
  size_t open_at(int number) const {
    return std::ranges::count_if(situation_.guests, [&](const Guest& each) {
      return each.phase != Phase::kWaiting && (each.source == number || each.destination == number);
    });
  }

  Situation situation_;
  std::set<std::pair<int, int>> forbidden_;  // a guest, and a host
  std::set<std::pair<int, int>> asked_;      // those of them that have yet to answer
};

// ---- Ranks

TEST_F(SchedulerTest, AHigherRankHasALowCapToItselfUntilItHasArrived) {
  add(6, 0, kMiB);
  add(1, 0).rank = 5;
  add(1, kHosts, kMiB);  // from another rack, into the same
  EXPECT_THAT(decision().starts, ElementsAre(testing::Field(&Sending::guest, 6)));
  start();
  show_pace(kWaitsForTheUplink);
  EXPECT_EQ(start(), 0);
  guest(6).phase = Phase::kConverging;
  EXPECT_EQ(start(), 0);
  guest(6).phase = Phase::kEnding;
  EXPECT_EQ(start(), 7);
}

TEST_F(SchedulerTest, LowerRanksTakeWhatAHigherOneCannotUse) {
  add_to_each_source(1);
  add(1, 0).rank = 5;
  const Situation before = situation_;
  start();
  show_pace(kCrawls);
  EXPECT_EQ(start(), 0);
  guest(kHosts).seconds_open = 6;
  EXPECT_GT(start(), 0);
  EXPECT_EQ(decision().priorities[kHosts], 1);
  EXPECT_EQ(std::ranges::count(decision().priorities, 0), kHosts);

  situation_ = before;
  set_cap(kHighCap);
  EXPECT_EQ(decision().starts[0].guest, kHosts);
  EXPECT_EQ(start(), kHosts + 1);
}

TEST_F(SchedulerTest, AHigherRankThatCannotStartHoldsTheOthersUpOnlyForAWhile) {
  add(4, 0);
  add(1, 1, kGiB, kTo).rank = 5;
  forbidden_.insert({4, kTo});
  EXPECT_EQ(start(), 0);
  guest(4).seconds_waiting = 11;
  EXPECT_EQ(start(), 4);
}

TEST_F(SchedulerTest, AHigherRankWhoseAttemptsKeepFailingHoldsNobodyUp) {
  add(4, 0);
  add(1, 1, kGiB, kTo).rank = 5;
  EXPECT_EQ(start(), 1);
  EXPECT_EQ(start(), 0);
  guest(4).keeps_failing = true;
  EXPECT_GT(start(), 0);
}

TEST_F(SchedulerTest, AGuestThatIsPutFirstStartsAlthoughTheUplinkIsFull) {
  add_to_each_source(4);
  start();
  show_pace(kWaitsForTheUplink);
  for (int number = 100; number < 110; ++number) guest(number).rank = 1;
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(start(), 0);
}

// ---- Uplinks

TEST_F(SchedulerTest, ALowCapGetsAFewMovesAndNoMoreWhileTheyWait) {
  add_to_each_source(4);
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(start(), 0) << "they are starting, and not slow";
  show_pace(kWaitsForTheUplink);
  EXPECT_EQ(start(), 0);
}

TEST_F(SchedulerTest, AHighCapGetsAllItsMovesAtOnceAndFromEverySource) {
  set_cap(kHighCap);
  add_to_each_source(20);
  EXPECT_EQ(start(), 63);
  for (int source = 0; source < kHosts; ++source)
    EXPECT_THAT(open_at(source), testing::AnyOf(1, 2));
}

TEST_F(SchedulerTest, SlowMovesGetCompanyUpToABound) {
  add_to_each_source(4);
  size_t open = start();
  for (int round = 0; round < 20; ++round) {
    show_pace(kCrawls);
    open += start();
  }
  EXPECT_EQ(open, 16);
}

TEST_F(SchedulerTest, AMoveIsReplacedBeforeItRunsOutOfPages) {
  add_to_each_source(4);
  start();
  show_pace(kWaitsForTheUplink);
  guest(0).bytes_left = 100e6;
  EXPECT_EQ(start(), 0);
  guest(0).bytes_left = 50e6;
  EXPECT_EQ(start(), 1);
}

TEST_F(SchedulerTest, AMoveThatHasOnlyItsRoundsLeftIsReplaced) {
  add_to_each_source(4);
  start();
  guest(0).phase = Phase::kConverging;
  EXPECT_EQ(start(), 1);
}

TEST_F(SchedulerTest, AMoveThatWouldEndLastStartsEvenIfTheUplinkIsFull) {
  add(20, 0);
  add(1, 1, 8.0 * kGiB);
  const Situation before = situation_;
  EXPECT_EQ(start(), 5) << "the uplink needs 300 s";
  EXPECT_EQ(open_at(1), 1);

  situation_ = before;
  for (const int number : {0, 1, 2, 3}) guest(number).phase = Phase::kSending;
  show_pace({.share_per_second = 0.5, .waiting = 1});
  EXPECT_EQ(start(), 0) << "these hosts are fast";
}

TEST_F(SchedulerTest, ASourceWithSeveralMovesStartsNoCriticalOne) {
  add(8, 1);
  for (const int number : {0, 1, 2, 3}) guest(number).phase = Phase::kSending;
  add(6, 0, 8.0 * kGiB);
  for (Guest& each : situation_.guests) each.bytes_left = 200e6;
  show_pace(kWaitsForTheUplink);
  EXPECT_EQ(start(), 3);
  EXPECT_EQ(open_at(0), 3);
}

TEST_F(SchedulerTest, ASourceThatHangsDoesNotKeepOthersFromTheUplink) {
  add(40, 0);
  add(8, 1);
  start();
  EXPECT_EQ(open_at(0), 4);
  for (int round = 0; round < 2; ++round) {
    for_open_moves([](Guest& each) { each.seconds_open = 10; });
    start();
  }
  EXPECT_EQ(open_at(0), 8);
  EXPECT_EQ(open_at(1), 4);
}

TEST_F(SchedulerTest, EmulatedGuestsThatSendNothingHaveABound) {
  add_to_each_source(20, 1e3);
  for (Guest& each : situation_.guests) each.is_domain = false;
  EXPECT_EQ(start(), 24);
}

TEST_F(SchedulerTest, RacksThatSendIntoOneShareItAndFinishTogether) {
  add(12, 0);
  add(10, kHosts);
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(open_at(0), 3);
}

TEST_F(SchedulerTest, ARackThatIsFullIsPassedOverForAnother) {
  add(8, 0);
  EXPECT_EQ(start(), 4);
  add(1, kHosts, kGiB, 3 * kHosts);
  add(4, kHosts);
  add(4, kHosts, kGiB, 3 * kHosts + 1);
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(open_at(3 * kHosts + 1), 3);
}

TEST_F(SchedulerTest, DrainsThatLeaveOneRackTakeTurns) {
  add(40, 0);
  start();
  for (int i = 0; i < 4; ++i) add(1, 1).drain = 1;
  EXPECT_EQ(start(), 1) << "its first move does not wait";
  for (const int number : {0, 1}) guest(number).phase = Phase::kEnding;
  EXPECT_THAT(decision().starts, ElementsAre(testing::Field(&Sending::guest, 41)));
}

TEST_F(SchedulerTest, OnlyAnotherHeavyWriterWaitsForAHeavyWriter) {
  add(10, 0);
  for (const int number : {0, 1}) guest(number).write_bytes_per_second = kLowCap / 2;
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(guest(1).phase, Phase::kWaiting);
  guest(0).phase = Phase::kEnding;
  start();
  EXPECT_EQ(guest(1).phase, Phase::kSending);
}

TEST_F(SchedulerTest, HeavyWritersStartTogetherIfTheirHostsAreWhatLimitsThem) {
  add(10, 0);
  for (const int number : {0, 1}) {
    guest(number).write_bytes_per_second = kLowCap / 2;
    guest(number).host_seconds = 20;
  }
  start();
  EXPECT_EQ(guest(1).phase, Phase::kSending);
}

// ---- Sources

TEST_F(SchedulerTest, TheSourceWithMostWorkLeftGoesFirstAlsoOnTheUplink) {
  add(4, 0);
  add(6, 1);
  const Decision decided = decision();
  std::vector<int> order;
  for (const Sending& each : decided.starts) order.push_back(each.guest);
  EXPECT_THAT(order, ElementsAre(4, 5, 0, 6));
  EXPECT_FLOAT_EQ(decided.priorities[4], 1);
  EXPECT_LT(decided.priorities[0], 0.9);
}

TEST_F(SchedulerTest, OfOneSourcesMovesTheLargestHasPriority) {
  add(1, 0, 8.0 * kGiB);
  add(1, 0);
  EXPECT_GT(decision().priorities[0], decision().priorities[1] + 0.3);
}

TEST_F(SchedulerTest, AFastWriterHasPriorityHoweverLittleItHasLeft) {
  add(2, 0);
  add(2, 1);
  start();
  guest(2).share_left = guest(3).share_left = 0.1;
  guest(2).write_bytes_per_second = kLowCap / 4;
  EXPECT_EQ(decision().priorities[2], 1);
  EXPECT_LT(decision().priorities[3], 0.2);
}

TEST_F(SchedulerTest, AGuestThatMayNotStartHoldsUpNoOther) {
  add(5, 0);
  forbidden_.insert({0, guest(0).destination});
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(guest(0).phase, Phase::kWaiting);
}

// ---- Hosts' cores

TEST_F(SchedulerTest, OneLargeHostStartsItsSmallGuestsBesideItsLargeOne) {
  set_cap(kHighCap);
  host(0).cores = 32;
  add(1, 0, 6.0 * kGiB);
  add(19, 0, 100 * kMiB);
  EXPECT_EQ(start(), 8);
  show_pace(kWaitsForTheUplink);
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(guest(0).phase, Phase::kSending);
}

TEST_F(SchedulerTest, TinyDomainsFillTheSlotsOfEitherEndAtOnce) {
  add(20, 0, 1e5);
  EXPECT_EQ(start(), 8);
  for (int source = 1; source <= 20; ++source) add(1, source, 1e5, 3 * kHosts).is_bound = true;
  EXPECT_EQ(start(), 8);
}

TEST_F(SchedulerTest, AHostsMovesAreBoundedEvenIfNoneOfThemEnds) {
  add(100, 0, 1e5);
  for (const Phase stuck : {Phase::kConverging, Phase::kEnding}) {
    for (int round = 0; round < 5; ++round) {
      start();
      for_open_moves([&](Guest& each) { each.phase = stuck; });
    }
    EXPECT_EQ(open_at(0), stuck == Phase::kEnding ? 16 : 8);
  }
}

TEST_F(SchedulerTest, HostsThatShareTheirCoresShareALimitThatFollowsTheirStrain) {
  for (Situation::Host& each : situation_.hosts) each = {.rack = each.rack, .cores = 32};
  add_to_each_source(5, 1e5);
  const auto moves_at = [&](Strain strain) {
    Situation before = situation_;
    for (Situation::Host& each : situation_.hosts) each.strain = strain;
    size_t moves = start();
    for_open_moves([](Guest& each) { each.phase = Phase::kConverging; });
    moves += start();
    situation_ = before;
    return moves;
  };
  EXPECT_EQ(decision().starts.size(), 32);
  EXPECT_EQ(moves_at(Strain::kNone), 48);
  EXPECT_EQ(moves_at(Strain::kCrowded), 32);
  EXPECT_EQ(moves_at(Strain::kStarved), 16);
}

TEST_F(SchedulerTest, MovesThatWaitForAHookDoNotCountAsStarting) {
  for (Situation::Host& each : situation_.hosts) each = {.rack = each.rack, .cores = 2};
  add(3, 0, 1e5);
  EXPECT_EQ(start(), 2);
  for_open_moves([](Guest& each) { each.seconds_open = 3; });
  EXPECT_EQ(start(), 1);
}

TEST_F(SchedulerTest, ABusyHostGetsItsNextLargeMoveJustInTime) {
  set_cap(kHighCap);
  add(20, 0);
  EXPECT_EQ(start(), 4);
  show_pace({.bytes_per_second = 50e6, .share_per_second = 0.05});
  EXPECT_EQ(decision().starts.size(), 4) << "it has cores left";
  host(0).strain = Strain::kBusy;
  EXPECT_EQ(start(), 0);
  for_open_moves([](Guest& each) { each.share_left = 0.1; });
  EXPECT_EQ(start(), 2);
}

TEST_F(SchedulerTest, ABusySourceThatIsBehindGetsMoreMovesOnAnUplinkThatManyShare) {
  set_cap(kHighCap);
  add_to_each_source(20);
  start();
  show_pace(kWaitsForTheUplink);
  for_open_moves([](Guest& each) {
    if (each.source >= kHosts - 4) each.phase = Phase::kEnding;
  });
  add(10, 0);
  host(0).strain = Strain::kBusy;
  EXPECT_EQ(open_at(0), 2);
  start();
  EXPECT_EQ(open_at(0), 6);
}

TEST_F(SchedulerTest, ABusyHostSendsAFewSmallDomainsBesideItsLargeOnes) {
  set_cap(kHighCap);
  add(6, 0, 8 * kGiB);
  add(6, 0, 128 * kMiB);
  EXPECT_EQ(start(), 4);
  show_pace({.bytes_per_second = 400e6, .share_per_second = 0.05});
  host(0).strain = Strain::kCrowded;
  EXPECT_EQ(start(), 0);
  host(0).strain = Strain::kBusy;
  EXPECT_THAT(decision().starts,
              ElementsAre(testing::Field(&Sending::guest, 6), testing::Field(&Sending::guest, 7)));
}

TEST_F(SchedulerTest, AStarvedHostSendsSideBySideButItsPausesDoNotPileUp) {
  host(0).strain = Strain::kStarved;
  add(20, 0, 1e5);
  EXPECT_EQ(start(), 4);
  for_open_moves([](Guest& each) { each.phase = Phase::kConverging; });
  EXPECT_EQ(start(), 0);
}

TEST_F(SchedulerTest, AMoveCanHaveItsMachinesToItself) {
  add(1, 0);
  start();
  add(1, 0).wants_quiet_hosts = true;
  EXPECT_EQ(start(), 0);
  guest(0).phase = Phase::kEnding;
  add(4, 0);
  EXPECT_EQ(start(), 1);
  EXPECT_EQ(guest(1).phase, Phase::kSending);
}

TEST_F(SchedulerTest, ALastTryWaitsForHalfIdleRacksButNotForAFewSlowHosts) {
  set_cap(kHighCap);
  for (int source = 1; source <= kHosts / 2; ++source) add(1, source, kGiB, kTo + source % 4);
  Guest& last = add(1, 0, kGiB, kTo + 9);
  last.is_last_try = last.wants_quiet_hosts = true;
  EXPECT_EQ(start(), kHosts / 2);
  guest(0).phase = Phase::kEnding;
  set_cap(kLowCap);
  EXPECT_EQ(start(), 0) << "the uplink is full";
  set_cap(kHighCap);
  EXPECT_THAT(decision().starts, ElementsAre(Sending{kHosts / 2, kTo + 9}));
}

TEST_F(SchedulerTest, ALastTryComesAfterTheOtherGuestsOfItsSource) {
  set_cap(kHighCap);
  Guest& last = add(1, 0);
  last.is_last_try = last.wants_quiet_hosts = true;
  add(2, 0);
  EXPECT_EQ(start(), 2);
  EXPECT_EQ(guest(0).phase, Phase::kWaiting);
}

// ---- Destinations

TEST_F(SchedulerTest, AGuestLeavesItsPlannedHostOnlyIfThatIsBehind) {
  set_cap(kHighCap);
  add(2, 0, kGiB, kTo);
  start();
  add(1, 1, kGiB, kTo);
  show_pace(kWaitsForTheUplink);
  EXPECT_THAT(decision().starts, ElementsAre(Sending{2, kTo}));
  show_pace(kCrawls);
  host(kTo + 5).spare_memory += kGiB;
  EXPECT_THAT(decision().starts, ElementsAre(Sending{2, kTo + 5}));
  forbidden_.insert({2, kTo + 5});
  EXPECT_THAT(decision().starts, ElementsAre(Sending{2, kTo + 1}));
  guest(2).has_pages_there = true;
  EXPECT_THAT(decision().starts, ElementsAre(Sending{2, kTo})) << "a retry returns to its host";
}

TEST_F(SchedulerTest, AGuestWhoseHostIsBehindAwaitsTheAnswerOfABetterOne) {
  set_cap(kHighCap);
  add(2, 0, kGiB, kTo);
  start();
  show_pace(kCrawls);
  add(1, 1, kGiB, kTo);
  for (int other = kTo + 1; other < kTo + kHosts; ++other) forbidden_.insert({2, other});
  asked_ = forbidden_;
  EXPECT_THAT(decision().starts, IsEmpty());
  asked_.clear();
  EXPECT_THAT(decision().starts, ElementsAre(Sending{2, kTo})) << "they have all refused";
}

TEST_F(SchedulerTest, AGuestTakesNoMemoryThatThePlanHasGivenToAnother) {
  for (Situation::Host& each : situation_.hosts) each.spare_memory = kGiB;
  host(kTo + 1).spare_memory = 3 * kGiB;
  for (int source = 0; source < 12; ++source) add(1, source, 1e5, kTo);
  EXPECT_EQ(start(), 9);
  EXPECT_EQ(open_at(kTo + 1), 1);
}

TEST_F(SchedulerTest, NothingOpensFromOrIntoASilentHostAndItsMovesHoldUpNoOther) {
  add(4, 0, kGiB, kTo);
  start();
  for_open_moves([](Guest& each) { each.phase = Phase::kSilent; });
  host(kTo).is_silent = host(1).is_silent = true;
  add(20, 1);
  add(1, 0, kGiB, kTo).is_bound = true;
  add(5, 0, kGiB, kTo);
  EXPECT_EQ(start(), 4);
  EXPECT_EQ(open_at(kTo), 4);
  EXPECT_EQ(open_at(1), 0);
}

TEST_F(SchedulerTest, AHostThatOneSourceDoesNotHearIsClosedToThatSourceAlone) {
  add(1, 0, kGiB, kTo).phase = Phase::kSilent;
  add(1, 0, kGiB, kTo);
  add(1, 1, kGiB, kTo);
  EXPECT_THAT(decision().starts, ElementsAre(Sending{1, kTo + 1}, Sending{2, kTo}));
}

TEST_F(SchedulerTest, NothingOpensIntoASilentRack) {
  for (int number = kTo; number < kTo + kHosts; ++number) host(number).is_silent = true;
  add(4, 0);
  EXPECT_EQ(start(), 0);
}

TEST_F(SchedulerTest, ASlowHostLosesItsGuestsToSeveralOthers) {
  add(2, 0, kGiB, kTo);
  start();
  add(1, 0, kGiB, kTo);
  add(1, 0, kGiB, kTo).is_bound = true;
  EXPECT_THAT(decision().diversions, IsEmpty());
  host(kTo).is_slow = host(kTo + 1).is_slow = true;
  EXPECT_THAT(decision().diversions,
              ElementsAre(Sending{0, kTo + 2}, Sending{1, kTo + 3}, Sending{2, kTo + 4}));
}

TEST_F(SchedulerTest, ASlowHostKeepsADomainThatIsHalfDoneButNoEmulatedGuest) {
  add(2, 0, kGiB, kTo).is_domain = false;
  start();
  for_open_moves([](Guest& each) { each.share_left = 0.4; });
  host(kTo).is_slow = true;
  EXPECT_THAT(decision().diversions, ElementsAre(Sending{1, kTo + 1}));
}

TEST_F(SchedulerTest, ARackThatIsSlowAsAWholeStillGetsItsGuests) {
  for (int number = kTo; number < kTo + kHosts; ++number) host(number).is_slow = true;
  add(4, 0);
  EXPECT_THAT(decision().diversions, IsEmpty());
  EXPECT_EQ(start(), 4);
}

TEST_F(SchedulerTest, AFailingHostKeepsTheMovesThatItHasBegun) {
  add(3, 0, kGiB, kTo);
  start();
  guest(1).awaits_destination = guest(2).awaits_destination = true;
  guest(2).hosts_left = 2;
  host(kTo).is_failing = true;
  EXPECT_THAT(decision().diversions, ElementsAre(Sending{1, kTo + 1}));
}

// ---- Meters

TEST(PaceMeterTest, ItMeasuresFromTheFirstPageOnAndForgetsThePast) {
  PaceMeter meter;
  proto::MoveProgress progress;
  Time now = Time() + 1h;
  const auto report = [&](int times, double bytes, double waited) {
    while (times-- > 0) {
      progress.set_wire_bytes(progress.wire_bytes() + bytes);
      progress.set_uplink_wait_seconds(progress.uplink_wait_seconds() + waited);
      meter.note(progress, now += 250ms);
      meter.note(progress, now);
    }
  };
  progress.set_share_left(1);
  report(20, 0, 0);
  EXPECT_FALSE(meter.pace());
  progress.set_share_left(0.9);
  report(3, 1e6, 0.125);
  EXPECT_NEAR(meter.pace().value().bytes_per_second, 4e6, 1);
  EXPECT_NEAR(meter.pace().value().waiting, 0.5, 0.01);
  report(20, 0, 0);
  EXPECT_LT(meter.pace().value().bytes_per_second, 1e5);
}

TEST(StrainMeterTest, AHostIsStarvedByLongWaitsOrByALatePauseWhileItIsBusy) {
  StrainMeter meter;
  const Time now = Time() + 1h;
  meter.note_core_wait("idle", 0s, 300ms, now);
  for (const char* host : {"busy", "long", "late"}) meter.note_core_wait(host, 1ms, 300ms, now);
  meter.note_core_wait("waits", 100ms, 1min, now);
  for (const char* host : {"idle", "late"}) meter.note_pause(host, 1, now);
  meter.note_pause("busy", 0.3, now);
  meter.note_pause("long", 0.8, now);
  EXPECT_EQ(meter.of("long", now), Strain::kCrowded);
  EXPECT_EQ(meter.of("idle", now), Strain::kNone);
  EXPECT_EQ(meter.of("busy", now), Strain::kBusy);
  for (const char* host : {"late", "waits"}) {
    EXPECT_EQ(meter.of(host, now + 2s), Strain::kStarved);
    EXPECT_EQ(meter.of(host, now + 1min), Strain::kNone);
  }
}

}  // namespace
}  // namespace gangway::control
