// Guests whose devices write to memory while they are paused, as QEMU's do. ScriptedGuest and
// SmallCluster check that each resumes, and is saved, with the memory that it had at its pause.
#include "move/loading.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::ChangeGuest;
using proto::MoveRecord;

constexpr size_t kPages = 100;
constexpr PageNumber kClockPage = kPages;

std::string page_with_clock(uint32_t version, uint32_t seconds) {
  std::string page = page_numbered(500);
  const uint32_t clock[] = {version, seconds, seconds % 1000};
  std::memcpy(&page[404], clock, sizeof clock);
  return page;
}

enum class Sight { kEvidence, kTrackingOnly, kNothing };

class WritingDevices : public testing::TestWithParam<Sight> {
 protected:
  WritingDevices() {
    guest_.writes_after_saving = true;
    guest_.has_second_mapping = GetParam() != Sight::kEvidence;
    guest_.tracked = GetParam() != Sight::kNothing;
  }

  MoveRecord move() { return cluster_.move(guest_, "b1"); }

  SmallCluster cluster_{{"a1", "b1", "b2"}};
  ScriptedGuest& guest_ =
      cluster_.boot("a1", pages_from(1, kPages) + page_with_clock(2, 1'700'000'000));
};

TEST_P(WritingDevices, AreSavedOnlyOnceAllMemoryHasBeenSent) {
  guest_.cues.before_pause = [&] { guest_.on("a1").write(0, pages_from(1000, kPages)); };
  guest_.cues.on_save = [&] {
    EXPECT_TRUE(guest_.on("b1").memory() == guest_.memory_at_pause());
    guest_.on("a1").write(7, "a buffer is done");
  };
  const MoveRecord move = this->move();
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  EXPECT_EQ(move.stats().pause().pages_wrongly_unread(), 0);
  EXPECT_EQ(move.source_check(), guest_.tracked ? MoveRecord::CHECKED : MoveRecord::SKIPPED);
}

TEST_P(WritingDevices, BreakThePromiseOnlyByAWriteThatTrackingMisses) {
  if (!guest_.tracked) GTEST_SKIP();
  guest_.cues.on_arrival = [&] {
    guest_.on("a1").write(7, "a buffer is done");
    guest_.on("a1").write_untracked(8, "a late read");
  };
  const MoveRecord move = this->move();
  EXPECT_EQ(move.source_check(), MoveRecord::CHECKED);
  EXPECT_EQ(move.stats().pause().pages_wrongly_unread(), 1);
}

TEST_P(WritingDevices, BreakNoPromiseWhenOnlyTheRootIsLeftToCheckAgainst) {
  cluster_.ledger.before_change = [&, lost = false](const ChangeGuest& change) mutable {
    if (!change.has_checked() || std::exchange(lost, true)) return;
    guest_.on("a1").write(7, "a buffer is done");
    throw Error(Error::kInvalid, "lost");
  };
  const uint64_t id = cluster_.order(guest_, "b1").id();
  run_until([&] { return cluster_.ledger.moves.contains(id); });
  cluster_.ledger.before_change = {};
  EXPECT_EQ(cluster_.ledger.moves[id].source_check(), MoveRecord::SKIPPED);
  EXPECT_EQ(cluster_.ledger.moves[id].stats().pause().pages_wrongly_unread(), 0);
}

TEST_P(WritingDevices, AbortTheMoveIfTheyWriteAsTheyAreLoaded) {
  guest_.cues.on_load = [&] { guest_.on("b1").write(9, "a buffer is done"); };
  const MoveRecord move = this->move();
  EXPECT_EQ(move.outcome(), MoveRecord::ABORTED);
  EXPECT_EQ(move.abort_cause(), MoveRecord::DEVICE_WROTE);
  EXPECT_THAT(move.reason(), testing::HasSubstr("channel"));
  EXPECT_TRUE(guest_.runs_on("a1"));
}

TEST_P(WritingDevices, HaveOnlyTheWallClockPutBack) {
  guest_.cues.on_load = [&] {
    guest_.on("b1").write(kClockPage, page_with_clock(6, 1'700'012'345));
  };
  const MoveRecord move = this->move();
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
}

INSTANTIATE_TEST_SUITE_P(, WritingDevices,
                         testing::Values(Sight::kEvidence, Sight::kTrackingOnly, Sight::kNothing));

TEST(WallClock, IsToldFromOtherChanges) {
  const std::string before = page_with_clock(2, 1'700'000'000);
  const auto is_clock = [&](const std::string& after) {
    return move::differs_only_in_wall_clock(as_bytes(before), as_bytes(after));
  };
  std::string after = page_with_clock(4, 1'700'000'001);
  EXPECT_TRUE(is_clock(after));
  after.back() ^= 1;
  EXPECT_FALSE(is_clock(after));
  EXPECT_FALSE(is_clock(before));
  EXPECT_FALSE(is_clock(page_with_clock(2, 1'700'000'001)));
  EXPECT_FALSE(is_clock(page_with_clock(4, 512)));
  EXPECT_FALSE(is_clock(page_with_clock(2 + (1 << 16), 1'700'000'000))) << "the index of a ring";
}

}  // namespace
}  // namespace gangway
