// Moves of guests that have no second way into their memory. ScriptedGuest and SmallCluster check
// that each resumes, and is saved, byte for byte.
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::MoveRecord;
using testing::HasSubstr;

constexpr size_t kPages = 100;

class ShortPause : public testing::Test {
 protected:
  ShortPause() { guest_.has_second_mapping = false; }

  proto::MoveStats move() {
    const MoveRecord move = cluster_.move(guest_, "b1");
    EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
    return move.stats();
  }

  SmallCluster cluster_{{"a1", "b1", "b2"}};
  ScriptedGuest& guest_ = cluster_.boot("a1", pages_from(1, kPages));
};

TEST_F(ShortPause, ReadsOnlyWhatWasWritten) {
  guest_.cues.before_pause = [&] { guest_.on("a1").write(7, pages_from(1000, 2)); };
  const proto::PauseStats pause = move().pause();
  EXPECT_EQ(guest_.on("a1").quiet_stops, 1);
  EXPECT_FALSE(pause.source().read_all());
  EXPECT_EQ(pause.source().pages_read(), 2);
  EXPECT_FALSE(pause.destination().read_all());
  EXPECT_LT(pause.destination().pages_read(), 2 * 2 + 1);
  EXPECT_LE(pause.stopped_us(), pause.root_sent_us());
  EXPECT_LT(pause.root_sent_us(), pause.resumed_us());
}

TEST_F(ShortPause, AGuestIsTrackedOnlyWhileItMoves) {
  EXPECT_FALSE(guest_.on("a1").is_tracked);
  guest_.cues.on_save = [] { throw Error(Error::kFailed, "no state"); };
  EXPECT_EQ(cluster_.move(guest_, "b1").outcome(), MoveRecord::ABORTED);
  run_until([&] { return !guest_.on("a1").is_tracked; });
  guest_.cues.on_save = nullptr;
  move();
  run_until([&] { return !guest_.on("b1").is_tracked; });
}

TEST_F(ShortPause, WritesFromBeforeTheMoveAreFoundAlthoughNothingTrackedThem) {
  ScriptedGuest& guest = cluster_.boot("a1", pages_from(2000, kPages) + zero_pages(1));
  guest.has_second_mapping = false;
  cluster_.boot("b1", pages_from(2000, kPages));  // it lends what the first guest held before
  guest.on("a1").write(kPages - 1, pages_from(3000, 2));
  const MoveRecord move = cluster_.move(guest, "b1");
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  EXPECT_EQ(move.stats().pages().crossed(), 2);
  EXPECT_EQ(move.stats().pages().found_by_sweep(), 0) << "tracking has missed nothing";
}

TEST_F(ShortPause, AReadThatBeganBeforeTheMoveLandsInTheQuietStop) {
  guest_.cues.on_quiesce = [&] { guest_.on("a1").write_untracked(7, page_numbered(1000)); };
  const proto::MoveStats stats = move();
  EXPECT_FALSE(stats.pause().source().read_all());
  EXPECT_EQ(cluster_.arrivals('b', page_numbered(1000)), 1);
}

TEST_F(ShortPause, AReadThatAnEarlierScanReportedLandsInThePause) {
  std::atomic<int> enough_scans = 0;
  guest_.cues.on_quiesce = [&] {
    guest_.on("a1").write(7, page_numbered(1 + 7));
    enough_scans = guest_.on("a1").scans + 4;
  };
  // No guest is paused while the ledger is unreachable, so the page is hashed again before.
  cluster_.ledger.before_change = [&](const proto::ChangeGuest&) {
    if (guest_.on("a1").scans < enough_scans) throw Error(Error::kUnknown, "away");
  };
  guest_.cues.before_pause = [&] { guest_.on("a1").write_untracked(7, page_numbered(1000)); };
  const proto::MoveStats stats = move();
  EXPECT_FALSE(stats.pause().source().read_all());
  EXPECT_EQ(stats.pages().found_by_sweep(), 1);
}

TEST_F(ShortPause, EachEndThatLosesItsEvidenceAtTheLastMomentReadsAll) {
  guest_.cues.before_pause = [&] {
    guest_.on("a1").opened = true;
    guest_.on("a1").write_untracked(7, page_numbered(1000));
  };
  guest_.cues.on_load = [&] {
    guest_.on("b1").opened = true;
    guest_.on("b1").write_untracked(8, page_numbered(1001));
  };
  EXPECT_EQ(cluster_.move(guest_, "b1").abort_cause(), MoveRecord::DEVICE_WROTE);

  guest_.on("a1").opened = false;
  guest_.cues.before_pause = [&] {
    guest_.on("a1").opened = true;
    guest_.on("a1").write_untracked(7, page_numbered(1002));
  };
  guest_.cues.on_load = [&] { guest_.on("b1").opened = true; };
  const proto::PauseStats pause = move().pause();
  EXPECT_THAT(pause.source().reason(), HasSubstr("opened"));
  EXPECT_THAT(pause.destination().reason(), HasSubstr("opened"));
}

TEST_F(ShortPause, DestinationRepairsWhatWentBadBeforeItsCheckAndWhatWasWrittenBeforeLoading) {
  guest_.cues.on_quiesce = [&] { guest_.on("b1").write_untracked(kPages - 1, "rot"); };
  guest_.cues.before_pause = [&] { guest_.on("b1").write(9, page_numbered(1000)); };
  EXPECT_FALSE(move().pause().destination().read_all());
}

TEST_F(ShortPause, VerifyFullReadsAllAndMakesNoQuietStop) {
  cluster_.gang.set_verify_full(true);
  guest_.cues.before_pause = [&] { guest_.on("a1").write_untracked(7, page_numbered(1000)); };
  const proto::PauseStats pause = move().pause();
  EXPECT_EQ(guest_.on("a1").quiet_stops, 0);
  EXPECT_THAT(pause.source().reason(), HasSubstr("--verify full"));
  EXPECT_EQ(pause.source().pages_read(), kPages);
  EXPECT_TRUE(pause.destination().read_all());
}

TEST_F(ShortPause, AGuestThatAFailedQuietStopLeftPausedIsResumed) {
  guest_.cues.on_quiesce = [&] {
    guest_.on("a1").state = ScriptedCopy::State::kPaused;
    throw Error(Error::kUnknown, "it does not answer");
  };
  EXPECT_EQ(cluster_.move(guest_, "b1").outcome(), MoveRecord::ABORTED);
  EXPECT_TRUE(guest_.runs_on("a1"));
}

TEST_F(ShortPause, AGuestThatCannotMeetItsLimitIsRefusedBeforeAnyPageCrosses) {
  cluster_.gang.set_max_pause_us(1000);
  const MoveRecord move = cluster_.move(guest_, "b1");
  EXPECT_EQ(move.abort_cause(), MoveRecord::PAUSE);
  EXPECT_THAT(move.reason(), HasSubstr("--max-pause 100ms would do"));
  EXPECT_EQ(move.stats().suggested_pause_us(), 100'000);
  EXPECT_EQ(guest_.on("a1").pauses, 0);
  EXPECT_EQ(cluster_.arrivals('b'), 0);
}

}  // namespace
}  // namespace gangway
