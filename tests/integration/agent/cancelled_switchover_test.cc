// A long move whose pause is late cancels it, lets the guest run on, and pauses it again later.
// ScriptedGuest and SmallCluster check that it then resumes, and is saved, byte for byte.
#include <thread>

#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::MoveRecord;
using State = ScriptedCopy::State;

constexpr size_t kPages = 100;
constexpr Duration kMaxPause = 3s;
constexpr Duration kLongMove = 3s;  // what SourceMove finds worth keeping

class CancelSwitchover : public testing::Test {
 protected:
  // Its move is long. `late` is called in each pause, and makes it late by returning true.
  ScriptedGuest& boot(std::string content, std::function<bool(int pause)> late) {
    cluster_.gang.set_max_pause_us(to_microseconds(kMaxPause));
    auto& guest = cluster_.boot("a1", std::move(content));
    guest.cues.after_scan = [](int scan) {
      if (scan == 1) std::this_thread::sleep_for(kLongMove);
    };
    guest.cues.on_save = [&guest, late = std::move(late)] {
      if (late(guest.on("a1").pauses)) std::this_thread::sleep_for(kMaxPause);
    };
    return guest;
  }
  static bool first(int pause) { return pause == 1; }

  proto::MoveStats move_after_a_cancellation(ScriptedGuest& guest) {
    const MoveRecord move = cluster_.move(guest, "b1");
    EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
    EXPECT_EQ(move.stats().cancelled_pause_us_size(), guest.on("a1").pauses - 1);
    EXPECT_GE(guest.on("a1").pauses, 2);
    return move.stats();
  }

  SmallCluster cluster_{{"a1", "b1", "b2", "b3"}};
};

TEST_F(CancelSwitchover, GuestRunsOnAndWritesBehindTrackingsBackAfterBothSweepsHaveEnded) {
  auto& guest = boot(pages_from(1, kPages), first);
  guest.cues.on_return = [&] {
    guest.on("a1").write(3, page_numbered(1000));
    guest.on("a1").write_untracked(4, page_numbered(1001));
    guest.on("a1").write_untracked(5, zero_pages(1));
    guest.on("a1").write_untracked(6, "a few bytes");
  };
  const proto::MoveStats stats = move_after_a_cancellation(guest);
  EXPECT_EQ(stats.pages().found_by_sweep(), 3);
  EXPECT_GE(stats.cancelled_pause_us(0), to_microseconds(kMaxPause));
  EXPECT_LT(stats.pause_us(), to_microseconds(kMaxPause));
  EXPECT_EQ(cluster_.arrivals('b'), kPages + 3);
}

TEST_F(CancelSwitchover, DestinationsMemoryGoesBadAfterItsFirstSweep) {
  auto& guest = boot(pages_from(1, kPages) + zero_pages(1), first);
  guest.cues.before_pause = [&] {
    if (guest.on("a1").pauses == 0) guest.on("a1").write(7, "so that it is stored as a patch");
  };
  guest.cues.on_return = [&] {
    for (const PageNumber page : {7, 8, 100}) guest.on("b1").write_untracked(page, "rot");
  };
  move_after_a_cancellation(guest);
  EXPECT_THAT(cluster_.log(), testing::HasSubstr("repairing"));
}

TEST_F(CancelSwitchover, PagesSentInTheFirstPauseChangeBackAndCrossOnlyOnce) {
  auto& guest = boot(pages_from(1, kPages), first);
  guest.cues.before_pause = [&] {
    if (guest.on("a1").pauses == 0) guest.on("a1").write(0, pages_from(1000, 10));
  };
  guest.cues.on_return = [&] {
    guest.on("a1").write_untracked(0, pages_from(1, 10));
    guest.on("a1").write_untracked(50, pages_from(1000, 10));
  };
  move_after_a_cancellation(guest);
  EXPECT_EQ(cluster_.arrivals('b'), kPages + 10);
}

TEST_F(CancelSwitchover, GuestStopsOnlyAfterTheDeadline) {
  auto& guest = boot(pages_from(1, kPages), [](int) { return false; });
  guest.cues.before_pause = [&] {
    if (guest.on("a1").pauses == 0) std::this_thread::sleep_for(kMaxPause);
    guest.on("a1").write_untracked(7, page_numbered(1000 + guest.on("a1").pauses));
  };
  move_after_a_cancellation(guest);
}

TEST_F(CancelSwitchover, PagesThatWereLeftGoInAnOrdinaryRound) {
  // At the cap they take twice the pause, and in it they come before every other move's.
  constexpr size_t kMany = 1500;
  cluster_.cap_bits_per_second = 8'000'000;
  auto& guest = boot(zero_pages(kMany), [](int) { return false; });
  guest.cues.before_pause = [&] {
    if (guest.on("a1").pauses == 0) guest.on("a1").write(0, pages_from(1, kMany));
  };
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return cluster_.log().find("cancelled a switchover") != std::string::npos; });
  EXPECT_LT(cluster_.arrivals('b'), kMany);
  cluster_.cap_bits_per_second *= 1000;  // from the move's end, for reading its image back
  EXPECT_EQ(cluster_.outcome(guest, order).outcome(), MoveRecord::COMMITTED);
  EXPECT_EQ(cluster_.arrivals('b'), kMany);
}

TEST_F(CancelSwitchover, GuestWhoseReadsLandInItsPauseIsThrottledAndQuietedForItsNextOne) {
  constexpr size_t kMany = 1500;
  cluster_.cap_bits_per_second = 16'000'000;  // those pages take longer than the limit
  cluster_.gang.set_max_pause_us(to_microseconds(1s));
  auto& guest = cluster_.boot("a1", zero_pages(kMany));
  guest.has_second_mapping = false;
  guest.cues.before_pause = [&] {
    if (guest.on("a1").pauses == 0) guest.on("a1").write(0, pages_from(1, kMany));
  };
  MoveRecord move = cluster_.move(guest, "b1");
  const int earlier_moves = move.outcome() != MoveRecord::COMMITTED;  // a long one is kept
  if (earlier_moves > 0) {
    EXPECT_EQ(move.abort_cause(), MoveRecord::PAUSE) << move.reason();
    EXPECT_EQ(move.stats().throttled(), 0);
    move = cluster_.move(guest, "b1");
  }
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  EXPECT_GE(move.stats().throttled(), 0.9);
  EXPECT_EQ(guest.on("a1").quiet_stops, earlier_moves + 2);
}

TEST_F(CancelSwitchover, MoveIsAbortedAtItsFourthLatePause) {
  auto& guest = boot(pages_from(1, kPages), [](int) { return true; });
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.abort_cause(), MoveRecord::PAUSE) << move.reason();
  EXPECT_EQ(guest.on("a1").pauses, 4);
  EXPECT_EQ(move.stats().cancelled_pause_us_size(), 3);
}

TEST_F(CancelSwitchover, GuestThatIsTooSlowToReadInTwoPausesIsRefusedAtOnceTheNextTime) {
  auto& guest = boot(pages_from(1, kPages), [](int) { return false; });
  cluster_.gang.set_max_pause_us(to_microseconds(200ms));
  guest.cues.on_paused_scan = [] { std::this_thread::sleep_for(200ms); };
  EXPECT_EQ(cluster_.move(guest, "b1").abort_cause(), MoveRecord::PAUSE);
  EXPECT_THAT(cluster_.move(guest, "b1").reason(),
              testing::ContainsRegex(
                  "at least .* must be read .* --max-pause ([3-9]|[1-9][0-9])00ms would do"));
  EXPECT_EQ(guest.on("a1").pauses, 2);
}

TEST_F(CancelSwitchover, DestinationSaysThatItWasTooSlowToRead) {
  auto& guest = boot(pages_from(1, kPages), [](int) { return false; });
  cluster_.gang.set_max_pause_us(to_microseconds(1s));
  guest.cues.on_destination_scan = [&] {
    if (guest.on("a1").state == State::kPaused) std::this_thread::sleep_for(1s);
  };
  EXPECT_EQ(cluster_.move(guest, "b1").abort_cause(), MoveRecord::PAUSE);
  EXPECT_THAT(cluster_.move(guest, "b1").reason(), testing::HasSubstr("must be read"));
  EXPECT_EQ(guest.on("a1").pauses, 2);
}

TEST_F(CancelSwitchover, GuestThatWillNotResumeAtOnceIsResumedAfterTheAbort) {
  auto& guest = boot(pages_from(1, kPages), first);
  guest.cues.on_return = [&, refusals = 1]() mutable {
    if (refusals-- <= 0) return;
    guest.on("a1").state = State::kPaused;
    throw Error(Error::kUnknown, "it does not answer");
  };
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(guest.on("a1").pauses, 1);
}

}  // namespace
}  // namespace gangway
