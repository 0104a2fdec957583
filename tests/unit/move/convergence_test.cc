#include "move/convergence.h"

#include <gmock/gmock.h>

#include "move/rehearsals.h"

#include <set>

namespace gangway::move {
namespace {

using Step = Convergence::Step;

constexpr Duration kMaxPause = 300ms;

struct Outcome {
  Step step = Step::kAgain;
  int rounds = 0;
  double slowing = 0;
  Duration last_round{};
};

// A guest that writes evenly to `hot` pages. Rates are in pages a second.
Outcome pre_copy(double hot, double writes, double link, bool can_be_slowed = true) {
  Convergence convergence(kMaxPause, 80ms);
  Outcome outcome;
  for (size_t due = hot; outcome.step == Step::kAgain && outcome.rounds < 1000; ++outcome.rounds) {
    const double rate = writes * (can_be_slowed ? 1 - convergence.slowing() : 1);
    const size_t left = std::min(hot, rate * due / link);
    outcome.step = convergence.after_round({due, from_seconds(due / link), left, rate});
    outcome.slowing = convergence.slowing();
    outcome.last_round = from_seconds(left / link);
    due = left;
  }
  return outcome;
}

TEST(Converging, EndsWithinThePauseAndSlowsOnlyAGuestThatWouldNeverGetThere) {
  for (const double link : {2e3, 50e3, 700e3}) {
    for (const double hot : {10.0, 5e3, 500e3}) {
      for (const double load : {0.0, 0.1, 0.5, 0.7, 1.0, 3.0, 50.0}) {
        SCOPED_TRACE(testing::Message() << link << " " << hot << " " << load);
        const Outcome outcome = pre_copy(hot, load * link, link);
        EXPECT_EQ(outcome.step, Step::kPause);
        EXPECT_LT(outcome.last_round, kMaxPause / 2);
        const bool fits_anyway = from_seconds(hot / link) <= kMaxPause / 3;
        EXPECT_EQ(outcome.slowing > 0, load >= 1 && !fits_anyway);
      }
    }
  }
}

TEST(Converging, GivesUpOnAGuestThatSlowingDoesNotHelp) {
  const Outcome outcome = pre_copy(100e3, 100e3, 50e3, /*can_be_slowed=*/false);
  EXPECT_EQ(outcome.step, Step::kGiveUp);
  EXPECT_LT(outcome.slowing, 1);
}

TEST(Converging, DoesNotPauseForABurstOnTheStrengthOfAnEmptyRound) {
  EXPECT_EQ(Convergence(kMaxPause, 80ms).after_round({0, 1us, 100'000, 0}), Step::kAgain);
}

TEST(Converging, DoesNotSlowAGuestForOneBadRound) {
  Convergence convergence(kMaxPause, 80ms);
  convergence.after_round({50'000, 1s, 20'000, 20e3});
  convergence.after_round({20'000, 1s, 20'000, 20e3});
  EXPECT_EQ(convergence.slowing(), 0);
}

TEST(Converging, SlowsAGuestForItsLastRoundOnlyWhileAPauseIsPossible) {
  Convergence convergence(kMaxPause, 80ms);
  Convergence::Round round{20'000, 200ms, 20'000, 100e3, 1s, /*pause_is_possible=*/false};
  for (int i = 0; i < 50; ++i) convergence.after_round(round);
  EXPECT_EQ(convergence.after_round(round), Step::kNearly);
  EXPECT_EQ(convergence.slowing(), 0);

  round.pause_is_possible = true;
  convergence.after_round(round);
  EXPECT_GT(convergence.slowing(), 0.5);
  convergence.ease_slowing();
  EXPECT_EQ(convergence.slowing(), 0);
}

TEST(Rehearsing, IsForLargeGuestsAndWaitsForTwoGoodOnesButNotForEver) {
  EXPECT_TRUE(Rehearsals(kMaxPause, 256 * kMiB, 1).allow_pause());
  Rehearsals rehearsals(kMaxPause, 8 * kGiB, 1);
  const Time start = Time() + 1h;
  for (const Duration pause : {200ms, 400ms, 200ms}) rehearsals.note(pause, start);
  EXPECT_FALSE(rehearsals.allow_pause());
  rehearsals.note(200ms, start);
  EXPECT_TRUE(rehearsals.allow_pause());

  rehearsals.note(400ms, start + 5s);
  EXPECT_GT(rehearsals.next(), start + 5s);
  rehearsals.note(400ms, start + 10s);
  EXPECT_FALSE(rehearsals.allow_pause()) << "it has seen much calmer moments";
  rehearsals.note(400ms, start + 30s);
  EXPECT_TRUE(rehearsals.allow_pause());
}

TEST(Rehearsals, GiveWayToAHostThatIsNeverCalm) {
  Rehearsals rehearsals(kMaxPause, 8 * kGiB, 1);
  const Time start = Time() + 1h;
  rehearsals.note(400ms, start);
  rehearsals.note(420ms, start + 10s);
  EXPECT_TRUE(rehearsals.allow_pause());
}

TEST(Rehearsals, OfGuestsThatCollidedAreFewAndApart) {
  const Time start = Time() + 1h;
  std::set<Time> moments;
  size_t count = 0;
  for (const uint64_t seed : {11, 12}) {
    Rehearsals rehearsals(kMaxPause, 8 * kGiB, seed);
    rehearsals.note(500ms, start);
    for (; rehearsals.next() < start + 9s; ++count) {
      moments.insert(rehearsals.next());
      rehearsals.note(500ms, rehearsals.next());
    }
  }
  EXPECT_EQ(moments.size(), count);
  EXPECT_LT(count, 36);
}

}  // namespace
}  // namespace gangway::move
