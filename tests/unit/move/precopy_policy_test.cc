#include "move/precopy_policy.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>

namespace gangway::move {
namespace {

using Step = PrecopyPolicy::Step;

constexpr Duration kMaxPause = 300ms;
const DowntimeBudget kBudget(kMaxPause);

PrecopyPolicy make_policy(uint64_t seed = 1) { return {kBudget, 8 * kGiB, seed}; }

struct Outcome {
  Step step = Step::kSendAgain;
  int rounds = 0;
  double throttle = 0;
  Duration last_round{};
};

// A guest that writes evenly to `hot` pages. Rates are in pages a second.
Outcome pre_copy(double hot, double writes, double link, bool can_be_slowed = true,
                 double steady_throttle = SlowdownMeter::kNoLimit) {
  PrecopyPolicy policy(kBudget, 8 * kGiB, 1, {}, steady_throttle);
  Outcome outcome;
  for (size_t due = hot; outcome.step == Step::kSendAgain && outcome.rounds < 1000;
       ++outcome.rounds) {
    const double rate = writes * (can_be_slowed ? 1 - policy.throttle() : 1);
    const size_t left = std::min(hot, rate * due / link);
    outcome.step = policy.after_round({due, from_seconds(due / link), left, rate});
    outcome.throttle = policy.throttle();
    outcome.last_round = from_seconds(left / link);
    due = left;
  }
  return outcome;
}

TEST(PrecopyPolicy, UnderALimitOnSlowdownOnlyShortRoundsGetAHardThrottle) {
  constexpr double kLink = 10'000, kSteady = 0.25;
  const auto under_limit = [&](double hot, double writes, double steady = kSteady) {
    return pre_copy(hot, writes, kLink, /*can_be_slowed=*/true, steady);
  };
  const Outcome gentle = under_limit(10 * kLink, 1.1 * kLink);
  EXPECT_EQ(gentle.step, Step::kSwitchOver);
  const Outcome brief = under_limit(kLink / 2, 5 * kLink);
  EXPECT_EQ(brief.step, Step::kSwitchOver);
  EXPECT_GT(brief.throttle, 0.8);
  const Outcome hopeless = under_limit(10 * kLink, 5 * kLink);
  EXPECT_EQ(hopeless.step, Step::kGiveUp);
  EXPECT_EQ(hopeless.throttle, kSteady);
  EXPECT_LE(hopeless.rounds, 8);
  const Outcome never = under_limit(kLink / 2, 5 * kLink, 0);
  EXPECT_EQ(never.step, Step::kGiveUp);
  EXPECT_EQ(never.throttle, 0);
}

TEST(PrecopyPolicy, ALimitThatWasRaisedForAFullReadIsNotSpentOnHotPages) {
  const DowntimeBudget budget(2s);
  PrecopyPolicy policy(budget, 8 * kGiB, 1);
  PrecopyPolicy::Round round{
      .sent = 20'000, .took = 100ms, .left = 27'000, .read_time = 300ms, .reads_all = true};
  round.skipped_hot = true;
  EXPECT_EQ(policy.after_round(round), Step::kSendAgain);
  EXPECT_EQ(policy.after_round(round), Step::kSendAgain);
  round.skipped_hot = false;  // and yet no fewer are left
  EXPECT_EQ(policy.after_round(round), Step::kSwitchOver);
}

TEST(PrecopyPolicy, ThrottlesNoGuestForAPauseThatCannotBePrepared) {
  PrecopyPolicy policy = make_policy();
  PrecopyPolicy::Round round{
      .sent = 5000, .took = 1s, .left = 5000, .written_per_second = 1e4, .prepared = false};
  const auto seconds_throttled = [&] {
    round.preparing_since = round.now;
    int seconds = 0;
    for (int i = 0; i < 600; ++i, round.now += 1s) {
      // A throttle is enough to make the rounds short.
      round.took = policy.throttle() > 0 ? 10ms : 1s;
      EXPECT_NE(policy.after_round(round), Step::kGiveUp);
      seconds += policy.throttle() > 0;
    }
    return seconds;
  };
  const int first = seconds_throttled();
  EXPECT_THAT(first, testing::AllOf(testing::Gt(0), testing::Lt(30)));
  EXPECT_THAT(seconds_throttled(), testing::AllOf(testing::Gt(first), testing::Lt(60)));
}

TEST(PrecopyPolicy, RestsBetweenShortRoundsThatAreSlowAndPausesInTheEnd) {
  PrecopyPolicy policy = make_policy();
  const PrecopyPolicy::Round slow{
      .sent = 500, .took = 150ms, .left = 500, .written_per_second = 3e3, .left_at_cap = 8ms};
  Duration sending{};
  Duration resting{};
  for (; policy.after_round(slow) == Step::kRest; sending += slow.took) resting += policy.rest();
  EXPECT_GT(resting, 2 * sending);
  EXPECT_LT(resting + sending, 12s);
  EXPECT_EQ(policy.after_round(slow), Step::kSwitchOver);
  EXPECT_EQ(policy.throttle(), 0);
}

TEST(PrecopyPolicy, EndsWithinThePauseAndSlowsOnlyAGuestThatWouldNeverGetThere) {
  for (const double link : {2e3, 50e3, 700e3}) {
    for (const double hot : {10.0, 5e3, 500e3}) {
      for (const double load : {0.0, 0.1, 0.5, 0.7, 1.0, 3.0, 50.0}) {
        SCOPED_TRACE(testing::Message() << link << " " << hot << " " << load);
        const Outcome outcome = pre_copy(hot, load * link, link);
        EXPECT_EQ(outcome.step, Step::kSwitchOver);
        EXPECT_LT(outcome.last_round, kMaxPause / 2);
        const bool fits_anyway = from_seconds(hot / link) <= kBudget.final_allowance();
        EXPECT_EQ(outcome.throttle > 0, load >= 1 && !fits_anyway);
      }
    }
  }
}

TEST(PrecopyPolicy, GivesUpOnAGuestThatSlowingDoesNotHelp) {
  const Outcome outcome = pre_copy(100e3, 100e3, 50e3, /*can_be_slowed=*/false);
  EXPECT_EQ(outcome.step, Step::kGiveUp);
  EXPECT_LT(outcome.throttle, 1);
}

TEST(PrecopyPolicy, DoesNotPauseForABurstOnTheStrengthOfAnEmptyRound) {
  EXPECT_EQ(make_policy().after_round({0, 1us, 100'000, 0}), Step::kSendAgain);
}

TEST(PrecopyPolicy, TimesAShortRoundBeforeItTrustsThatFewPagesCostNothing) {
  PrecopyPolicy policy = make_policy();
  EXPECT_EQ(policy.after_round({27'000, 160ms, 1'100, 7e3}), Step::kSendAgain);
  EXPECT_EQ(policy.after_round({1'100, 40ms, 250, 7e3}), Step::kSwitchOver);
}

TEST(PrecopyPolicy, DoesNotSlowAGuestForOneBadRound) {
  PrecopyPolicy policy = make_policy();
  policy.after_round({50'000, 1s, 20'000, 20e3});
  policy.after_round({20'000, 1s, 20'000, 20e3});
  EXPECT_EQ(policy.throttle(), 0);
}

TEST(PrecopyPolicy, SitsOutABurstThatComesWhileItWaitsForAHost) {
  PrecopyPolicy policy = make_policy();
  ASSERT_EQ(policy.after_round({280, 190ms, 280, 500, 3ms}), Step::kRest);
  const PrecopyPolicy::Round burst{2'500, 200ms, 2'500, 12e3, 27ms};
  for (Duration passed{}; passed < 3s; passed += burst.took) policy.after_round(burst);
  EXPECT_EQ(policy.throttle(), 0);
  for (Duration passed{}; passed < 10s; passed += burst.took) policy.after_round(burst);
  EXPECT_GT(policy.throttle(), 0);
}

// A guest that writes a fifth faster than its move sends loses about one round's time, and no more.
TEST(PrecopyPolicy, ThrottlesAHeavyWriterBriefly) {
  constexpr double kHot = 100e3, kWrites = 120e3, kLink = 100e3;
  PrecopyPolicy policy = make_policy();
  double seconds_lost = 0;
  Step step = Step::kSendAgain;
  for (size_t due = kHot; step == Step::kSendAgain;) {
    const double rate = kWrites * (1 - policy.throttle());
    const size_t left = kHot * -std::expm1(-rate * due / kLink / kHot);
    seconds_lost += policy.throttle() * due / kLink;
    step = policy.after_round(
        {due, from_seconds(due / kLink), left, rate, from_seconds(left / kLink)});
    due = left;
  }
  EXPECT_EQ(step, Step::kSwitchOver);
  EXPECT_LT(seconds_lost, 0.5);
}

// The rounds of a guest on separate machines, whose destination was busy.
TEST(PrecopyPolicy, DoesNotKeepAThrottledGuestWaitingForABusyHost) {
  PrecopyPolicy policy = make_policy();
  while (policy.throttle() == 0) policy.after_round({60'000, 700ms, 60'000, 120e3});
  EXPECT_EQ(policy.after_round({900, 190ms, 850, 5e3, 9ms}), Step::kRest);
  EXPECT_EQ(policy.rest(), 0s);
  EXPECT_EQ(policy.after_round({850, 130ms, 820, 5e3, 9ms}), Step::kSwitchOver);
}

TEST(PrecopyPolicy, ThrottlesLessHardForLongRounds) {
  PrecopyPolicy policy = make_policy();
  while (policy.throttle() == 0) policy.after_round({600'000, 10s, 600'000, 60e3});
  EXPECT_LT(policy.throttle(), 0.7);
}

TEST(PrecopyPolicy, SendsHotPagesOnlyOnceTheColdOnesAreFewOrGetNoFewer) {
  PrecopyPolicy policy = make_policy();
  EXPECT_TRUE(policy.should_skip_hot_pages(500'000, 100'000));
  EXPECT_TRUE(policy.should_skip_hot_pages(160'000, 100'000));
  EXPECT_FALSE(policy.should_skip_hot_pages(160'000, 100'000));
  EXPECT_FALSE(policy.should_skip_hot_pages(130'000, 100'000)) << "the last rounds have begun";
  EXPECT_FALSE(make_policy().should_skip_hot_pages(110'000, 100'000));
  EXPECT_FALSE(make_policy().should_skip_hot_pages(5'000, 100));
}

TEST(PrecopyPolicy, PausesOnlyWhenBothEndsArePrepared) {
  PrecopyPolicy policy = make_policy();
  EXPECT_EQ(policy.after_round({.sent = 1, .took = 1ms, .left = 1, .prepared = false}),
            Step::kWait);
  EXPECT_EQ(policy.after_round({.sent = 1, .took = 1ms, .left = 1}), Step::kSwitchOver);
}

TEST(PrecopyPolicy, QuietsOnceMoreIfTooMuchHasBeenWrittenSince) {
  PrecopyPolicy::Round round{.sent = 1, .took = 1ms, .left = 1, .read_time = 200ms};
  PrecopyPolicy policy = make_policy();
  EXPECT_EQ(policy.after_round(round), Step::kQuiesce);
  EXPECT_EQ(policy.after_round(round), Step::kSwitchOver);
  round.reads_all = true;
  EXPECT_EQ(make_policy().after_round(round), Step::kSwitchOver);
}

TEST(PrecopyPolicy, ChecksAheadTowardsTheEndOfTheFirstPass) {
  EXPECT_FALSE(PrecopyPolicy::should_check_ahead({0, 2'000'000, 0s}, 2'000'000));
  EXPECT_FALSE(PrecopyPolicy::should_check_ahead({1'000'000, 1'000'000, 20s}, 2'000'000));
  EXPECT_TRUE(PrecopyPolicy::should_check_ahead({1'900'000, 100'000, 38s}, 2'000'000));
  EXPECT_FALSE(PrecopyPolicy::should_check_ahead({1'900'000, 100'000, 38s}, 1000));
}

TEST(PrecopyPolicy, QuiescesEarlyIfThePassIsShortOrTheGuestWritesLittle) {
  EXPECT_TRUE(make_policy().should_quiesce_early({500'000, 1'500'000, 1s}, 10ms));
  EXPECT_TRUE(make_policy().should_quiesce_early({250'000, 1'750'000, 1s}, 500us));
  EXPECT_FALSE(make_policy().should_quiesce_early({250'000, 1'750'000, 1s}, 10ms));
  EXPECT_FALSE(make_policy().should_quiesce_early({100'000, 1'900'000, 2s}, 0s));
}

TEST(PrecopyPolicy, StopsAGuestAgainOnlyToShortenItsPause) {
  DowntimeBudget budget(300ms);
  budget.charge_quiet_stop(8ms);
  const PrecopyPolicy policy(budget, 8 * kGiB, 1);
  EXPECT_TRUE(policy.is_worth_another_stop(40ms, 2ms));
  EXPECT_FALSE(policy.is_worth_another_stop(15ms, 2ms));
  EXPECT_FALSE(policy.is_worth_another_stop(40ms, 35ms));
}

TEST(PrecopyPolicy, HasTheDestinationCheckAgainOnlyWhileItsNewPagesBecomeFewer) {
  PrecopyPolicy policy = make_policy();
  EXPECT_FALSE(policy.should_check_again(5000, 2ms));
  EXPECT_TRUE(policy.should_check_again(100'000, 50ms));
  EXPECT_TRUE(policy.should_check_again(20'000, 10ms));
  EXPECT_FALSE(policy.should_check_again(19'000, 10ms));
}

TEST(PrecopyPolicy, PartsGuestsWhosePausesMadeEachOtherLate) {
  std::set<Time> pauses;
  for (const uint64_t seed : {11, 12}) {
    PrecopyPolicy policy = make_policy(seed);
    PrecopyPolicy::Round round{.sent = 1, .took = 1ms, .left = 1, .now = Time() + 1h};
    policy.after_cancellation(round.now);
    while (policy.after_round(round) == Step::kWait) round.now += 10ms;
    pauses.insert(round.now);
  }
  EXPECT_EQ(pauses.size(), 2);
}

TEST(DowntimeBudget, ItsPartsAddUpToLessThanTheLimit) {
  for (const Duration quiet : {0ms, 5ms, 100ms}) {
    for (const Duration handover : {1ms, 50ms, 1000ms}) {
      DowntimeBudget budget(kMaxPause);
      budget.charge_quiet_stop(quiet);
      budget.expect_handover(handover);
      budget.expect_start(quiet);
      const Time paused = Time() + 1h;
      EXPECT_GT(budget.final_allowance(), 0s);
      EXPECT_LT(paused + budget.final_allowance(), budget.cancel_at(paused));
      EXPECT_LT(budget.cancel_at(paused), budget.abort_at(paused));
      EXPECT_LT(budget.abort_at(paused) + quiet, paused + kMaxPause);
      EXPECT_EQ(budget.handover_fits(), handover < 100ms);
    }
  }
}

// Its rounds always seem to fit.
constexpr PrecopyPolicy::Round kShortRound{.sent = 300, .took = 5ms, .left = 300, .now = Time(1h)};
constexpr PrecopyPolicy::LatePause kManyPages{.final_pages = 12'000, .took = kMaxPause};
constexpr PrecopyPolicy::LatePause kFewPages{.final_pages = 300, .took = kMaxPause};

std::vector<Step> steps_to_pause(PrecopyPolicy& policy) {
  std::vector<Step> steps;
  while (steps.size() < 10 &&
         steps.emplace_back(policy.after_round(kShortRound)) != Step::kSwitchOver)
    continue;
  return steps;
}

// Each pause is that of a new move.
std::vector<double> throttles_in_three_pauses(PrecopyPolicy::LatePause pause) {
  std::vector<double> throttles;
  LatePauses::History history;
  while (throttles.size() < 3) {
    PrecopyPolicy policy(kBudget, 8 * kGiB, 1, history);
    EXPECT_EQ(steps_to_pause(policy).back(), Step::kSwitchOver);
    throttles.push_back(std::round(100 * policy.throttle()));
    policy.after_late_pause(pause);
    history = policy.late_pauses();
  }
  return throttles;
}

TEST(PrecopyPolicy, ThrottlesHarderAfterEachPauseThatTheGuestsWritesMadeLate) {
  EXPECT_THAT(throttles_in_three_pauses(kManyPages), testing::ElementsAre(0, 90, 99));
  EXPECT_THAT(throttles_in_three_pauses({.pages_to_read = 250'000, .took = kMaxPause}),
              testing::ElementsAre(0, 90, 99));
}

TEST(PrecopyPolicy, ThrottlesALightWriterOnlyForItsLastPauseAndAStillGuestNever) {
  EXPECT_THAT(throttles_in_three_pauses(kFewPages), testing::ElementsAre(0, 0, 90));
  EXPECT_THAT(throttles_in_three_pauses({.final_pages = 12'000, .took = 20ms}),
              testing::ElementsAre(0, 0, 90));
  EXPECT_THAT(throttles_in_three_pauses({.took = kMaxPause}), testing::ElementsAre(0, 0, 0));
}

TEST(PrecopyPolicy, AfterALatePauseThrottlesOnlyWhenAllElseIsReadyAndThenLetsReadsLand) {
  PrecopyPolicy policy = make_policy();
  policy.after_late_pause(kManyPages);
  policy.after_cancellation(Time());
  PrecopyPolicy::Round unprepared = kShortRound;
  unprepared.prepared = false;
  EXPECT_EQ(policy.after_round(unprepared), Step::kWait);
  EXPECT_EQ(policy.throttle(), 0);
  EXPECT_THAT(steps_to_pause(policy),
              testing::ElementsAre(Step::kSendAgain, Step::kQuiesce, Step::kSwitchOver));
}

// Its host needs 150 ms for a few pages, but for one round in ten.
Duration wait_for_last_stop(PrecopyPolicy& policy, Duration slow_for) {
  policy.after_late_pause(kFewPages);
  policy.after_late_pause(kFewPages);
  policy.save_last_stop(1min);
  PrecopyPolicy::Round round{.sent = 300, .left = 300, .left_at_cap = 4ms};
  Duration throttled{};
  for (int i = 1;; ++i) {
    round.took = round.now < Time() + slow_for && i % 10 != 0 ? 150ms : 8ms;
    round.now += round.took;
    if (policy.throttle() > 0) throttled += round.took;
    if (policy.after_round(round) == Step::kSwitchOver) break;
  }
  EXPECT_LT(throttled, 1s);
  EXPECT_NEAR(policy.throttle(), 0.9, 0.01);
  return round.now - Time();
}

TEST(PrecopyPolicy, SavesALastStopUntilRoundsAreQuick) {
  PrecopyPolicy policy = make_policy();
  EXPECT_THAT(wait_for_last_stop(policy, 45s), testing::AllOf(testing::Gt(45s), testing::Lt(46s)));
  EXPECT_TRUE(policy.has_quick_rounds());
}

TEST(PrecopyPolicy, SpendsALastStopOnceWaitingIsHopeless) {
  PrecopyPolicy policy = make_policy();
  EXPECT_THAT(wait_for_last_stop(policy, 1h), testing::AllOf(testing::Gt(1min), testing::Lt(70s)));
  EXPECT_FALSE(policy.has_quick_rounds());
}

TEST(PrecopyPolicy, WaitsForNoRoundThatIdleHostsCannotMake) {
  const DowntimeBudget budget(10ms);
  PrecopyPolicy policy(budget, 8 * kGiB, 1);
  policy.save_last_stop(1min);
  PrecopyPolicy::Round round{.took = 4ms};
  do {
    round.now += round.took;
  } while (policy.after_round(round) != Step::kSwitchOver);
  EXPECT_LT(round.now, Time(1s));
}

TEST(LatePauses, AreForgottenInTimeAndUnderALongerLimit) {
  LatePauses late;
  const InstanceId guest{1};
  late.note(guest, {.count = 1, .throttle = 0.9}, kMaxPause, Time());
  EXPECT_EQ(late.of(guest, kMaxPause, Time(1min)).count, 1);
  EXPECT_EQ(late.of(InstanceId{2}, kMaxPause, Time(1min)).count, 0);
  EXPECT_EQ(late.of(guest, 2 * kMaxPause, Time(1min)).count, 0);
  EXPECT_EQ(late.of(guest, kMaxPause, Time(1h)).count, 0);
}

}  // namespace
}  // namespace gangway::move
