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
Outcome pre_copy(double hot, double writes, double link, bool can_be_slowed = true) {
  PrecopyPolicy policy = make_policy();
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
  EXPECT_FALSE(make_policy().should_check_ahead(0, 2'000'000, 0s));
  EXPECT_FALSE(make_policy().should_check_ahead(1'000'000, 1'000'000, 20s));
  EXPECT_TRUE(make_policy().should_check_ahead(1'900'000, 100'000, 38s));
}

TEST(PrecopyPolicy, BeginsQemusPassInTimeToEndWithTheFirst) {
  EXPECT_FALSE(PrecopyPolicy::should_begin_own_pass(0, 1'500'000, 1s));
  EXPECT_FALSE(PrecopyPolicy::should_begin_own_pass(1'000'000, 500'000, 40s));
  EXPECT_TRUE(PrecopyPolicy::should_begin_own_pass(1'250'000, 250'000, 50s));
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

}  // namespace
}  // namespace gangway::move
