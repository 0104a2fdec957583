// next_step() over all of its inputs, whether or not they can arise.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "agent/domains/rules.h"

namespace gangway::agent {
namespace {

using ledger::Verdict;
using enum MoveStep;
using enum MoveFacts::Process;
using enum MoveFacts::Arrival;
using enum MoveFacts::Autostart;
using enum MoveFacts::Word;

std::string text_of(const MoveFacts& in) {
  return fmt::format(
      "source {}, rebooted {}, verdict {}, owes a definition {}, word {}, process {}, "
      "arrival {}, defined {}, autostart {}: step {}",
      in.is_source, in.has_rebooted, static_cast<int>(in.verdict), in.owes_definition,
      static_cast<int>(in.word), static_cast<int>(in.process), static_cast<int>(in.arrival),
      in.is_defined, static_cast<int>(in.autostart), static_cast<int>(next_step(in)));
}

std::vector<MoveFacts> all_inputs() {
  std::vector<MoveFacts> all;
  for (const auto verdict : {Verdict::kUnknown, Verdict::kOpen, Verdict::kHandedOver, Verdict::kWon,
                             Verdict::kWonShutOff, Verdict::kLost}) {
    for (const auto process : {kNone, kArriving, kHeld, kHeldButRuns, kFree}) {
      for (const auto arrival : {kNeverRan, kMayHaveRun, kRan}) {
        for (int bits = 0; bits < 256; ++bits) {
          const auto bit = [&](int number) { return (bits >> number & 1) != 0; };
          for (const auto autostart : {kOff, kParked, kOn}) {
            for (const auto word : {kUnasked, kWaiting, kCleared, kAwardDue}) {
              all.push_back({bit(0), bit(1), verdict, bit(2), bit(3), word, process, arrival,
                             bit(4), autostart, bit(5), bit(6), bit(7)});
            }
          }
        }
      }
    }
  }
  return all;
}

// Each of these steps is taken for some input, and only for inputs that are `allowed`.
void expect_only_if(const std::set<MoveStep>& steps, bool (*allowed)(const MoveFacts&)) {
  std::set<MoveStep> taken;
  for (const MoveFacts& in : all_inputs()) {
    if (!steps.contains(next_step(in))) continue;
    taken.insert(next_step(in));
    ASSERT_TRUE(allowed(in)) << text_of(in);
  }
  EXPECT_EQ(taken, steps);
}

bool has_won(const MoveFacts& in) {
  return in.verdict == Verdict::kWon || in.verdict == Verdict::kWonShutOff;
}

bool is_to_start(const MoveFacts& in) {
  const bool has_newest = in.verdict == Verdict::kWon || (has_won(in) && !in.is_source);
  return has_newest && in.has_rebooted && in.autostart != kOff && in.process == kNone &&
         in.is_defined && in.word == kCleared && !in.is_awarded;
}

// All that may be true after the step. Nothing if the step waits, or removes the move file.
std::vector<MoveFacts> after_step(const MoveFacts& in) {
  std::vector<MoveFacts> out;
  const auto may = [&]() -> MoveFacts& { return out.emplace_back(in); };
  switch (next_step(in)) {
    case kResume:
      may().process = kFree;
      may().process = kNone;
      if (!in.is_source && in.verdict == Verdict::kHandedOver && in.process == kHeld)
        may().arrival = kNeverRan;  // QEMU has refused
      break;
    case kEndProcess:
      may().process = kNone;
      if (in.process == kArriving) may().process = kHeld;  // Finish was quicker
      break;
    case kUnparkAutostart:
      may().autostart = kOn;
      may().autostart = kOff;
      break;
    case kCarryOutAward:
      may().word = kCleared;
      out.back().is_awarded = true;
      break;
    case kEndWait:
      may().word = kUnasked;
      break;
    case kAwaitSearch:
      may().word = kCleared;
      break;
    case kAwaitDisks:
      may().word = kAwardDue;
      break;
    case kAwaitKeeper:
      may().awaits_keeper = false;
      break;
    case kDisownVerdict:
      may().verdict = Verdict::kUnknown;
      break;
    case kDefineAgain:
      may().is_defined = true;
      break;
    case kUndefine:
      may().is_defined = false;
      break;
    case kAbort:
      may().verdict = Verdict::kHandedOver;
      may().verdict = in.is_source ? Verdict::kWon : Verdict::kLost;
      break;
    case kReportResumed:
      may().verdict = Verdict::kWon;
      break;
    case kReportDied:
      may().verdict = Verdict::kWonShutOff;
      break;
    case kReportNeverRan:
    case kGiveBack:
      may().verdict = Verdict::kLost;
      break;
    default:
      break;
  }
  return out;
}

TEST(NextStep, ResumesOnlyAHeldCopyOfTheOwner) {
  expect_only_if({kResume}, [](const MoveFacts& in) {
    const bool is_owner =
        in.verdict == Verdict::kWon || (in.verdict == Verdict::kHandedOver && !in.is_source);
    return in.process == kHeldButRuns ? is_owner || has_won(in) : in.process == kHeld && is_owner;
  });
}

TEST(NextStep, StartsOnlyWhatLibvirtWouldHaveStartedAtTheWinner) {
  expect_only_if({kReleaseAndStart}, is_to_start);
  expect_only_if({kUnparkAutostart}, has_won);
}

TEST(NextStep, KeepsItsMoveFileWhileItHasPromisedThatOrItsDisksAreInDoubt) {
  expect_only_if({kRelease, kReleaseAndStart, kUnparkAutostart}, [](const MoveFacts& in) {
    const bool is_in_doubt = in.is_source && in.verdict == Verdict::kWonShutOff && !in.is_awarded &&
                             in.has_disks_in_doubt && in.is_defined && in.process == kNone;
    return !has_won(in) || (in.word != kWaiting && in.word != kAwardDue && !is_in_doubt);
  });
}

TEST(NextStep, TakesNothingFromALoserWhoseCopyMayBeTheOnlyOne) {
  expect_only_if({kEndProcess, kUndefine, kDiscard, kRelease}, [](const MoveFacts& in) {
    return in.verdict != Verdict::kLost || !in.awaits_keeper;
  });
  expect_only_if({kUndefine, kDiscard}, [](const MoveFacts& in) {
    return in.is_source || !in.is_defined || !in.is_redefined;
  });
}

TEST(NextStep, EndsNoProcessThatMayBeTheGuest) {
  expect_only_if({kEndProcess}, [](const MoveFacts& in) {
    const bool is_held = in.process == kHeld || in.process == kHeldButRuns;
    if (in.verdict == Verdict::kLost) return !in.has_rebooted && (is_held || !in.is_source);
    if (in.verdict == Verdict::kWonShutOff && in.process == kHeld) return true;
    return !in.is_source &&
           (in.process == kArriving || (in.process == kHeld && in.arrival == kNeverRan));
  });
}

TEST(NextStep, RemovesOnlyTheDefinitionOfALoserThatHasStopped) {
  expect_only_if({kUndefine, kDiscard}, [](const MoveFacts& in) {
    return in.verdict == Verdict::kLost && in.process == kNone;
  });
  expect_only_if({kDiscard},
                 [](const MoveFacts& in) { return !in.is_source && in.arrival == kNeverRan; });
}

TEST(NextStep, LetsTheSourceHaveItBackOnlyOnceItsCopyHereIsGone) {
  expect_only_if({kReportNeverRan, kReportDied}, [](const MoveFacts& in) {
    return !in.is_source && in.verdict == Verdict::kHandedOver && in.process == kNone;
  });
  expect_only_if({kReportNeverRan},
                 [](const MoveFacts& in) { return in.arrival == kNeverRan && !in.has_rebooted; });
}

TEST(NextStep, ReportsAnArrivalOnlyIfItHasRunAndHasItsDefinition) {
  expect_only_if({kReportResumed, kReportDied}, [](const MoveFacts& in) {
    return in.is_defined || !in.owes_definition || in.process == kNone;
  });
  expect_only_if({kDefineAgain}, [](const MoveFacts& in) {
    return !in.is_source && in.verdict == Verdict::kHandedOver && in.process == kFree;
  });
  expect_only_if({kReportResumed}, [](const MoveFacts& in) {
    return !in.is_source && (in.process == kFree || (in.arrival == kRan && !in.has_rebooted));
  });
}

TEST(NextStep, TouchesNothingBeforeTheLedgerHasSpoken) {
  for (const MoveFacts& in : all_inputs()) {
    if (in.verdict == Verdict::kUnknown) ASSERT_EQ(next_step(in), kStayFenced) << text_of(in);
    ASSERT_EQ(next_step(in) == kAbort, in.verdict == Verdict::kOpen) << text_of(in);
    ASSERT_EQ(next_step(in) == kKeepSpare, in.is_source && in.verdict == Verdict::kHandedOver)
        << text_of(in);
  }
}

TEST(NextStep, ReportsNoArrivalOfAStoppedDomainWithoutItsLocalDisks) {
  for (MoveFacts in : all_inputs()) {
    ASSERT_NE(next_step(in), kGiveBack) << text_of(in);
    if (in.process != kNone || (next_step(in) != kReportDied && next_step(in) != kReportResumed))
      continue;
    in.lacks_disks = true;
    ASSERT_EQ(next_step(in), kGiveBack) << text_of(in);
  }
}

void expect_good_end(const MoveFacts& in) {
  const MoveStep last = next_step(in);
  if (has_won(in)) {
    EXPECT_TRUE(last == kRelease || last == kReleaseAndStart);
    EXPECT_TRUE(in.process != kHeld && in.process != kHeldButRuns);
    EXPECT_NE(in.autostart, kParked);
    EXPECT_EQ(last == kReleaseAndStart, is_to_start(in));
    const bool missed_autostart =
        in.has_rebooted && in.autostart != kOff && in.process == kNone && in.is_defined;
    EXPECT_TRUE(!missed_autostart || in.word == kCleared);
  } else if (in.verdict == Verdict::kLost && in.process == kNone) {
    EXPECT_TRUE(last == kDiscard || (last == kRelease && !in.is_defined));
  } else if (in.verdict == Verdict::kLost) {
    EXPECT_EQ(last, kStayFenced);
    // It is not the move's own process.
    EXPECT_TRUE(in.has_rebooted ||
                (in.is_source && (in.process == kFree || in.process == kArriving)));
  } else {
    EXPECT_EQ(last, in.verdict == Verdict::kUnknown ? kStayFenced : kKeepSpare);
  }
}

TEST(NextStep, EndsEveryChainWithAStartableWinnerAndAnUndefinedOrFencedLoser) {
  constexpr int kLongestChain = 10;
  const std::vector<MoveFacts> all = all_inputs();
  std::set<MoveFacts> reached(all.begin(), all.end());
  for (int steps = 0; !reached.empty(); ++steps) {
    ASSERT_LT(steps, kLongestChain) << text_of(*reached.begin());
    for (const MoveFacts& in : std::exchange(reached, {})) {
      SCOPED_TRACE(text_of(in));
      const std::vector<MoveFacts> next = after_step(in);
      if (next.empty()) expect_good_end(in);
      reached.insert(next.begin(), next.end());
    }
  }
}

}  // namespace
}  // namespace gangway::agent
