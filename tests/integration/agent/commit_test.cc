// Hosts that lose their first report after the handover, as if their daemons had died.
#include "ledger/rules/uncommitted.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::ChangeGuest;
using proto::MoveRecord;

class LostReport : public testing::Test {
 protected:
  // Refuses the first change of that kind, after `meanwhile`. Returns the move once it has ended.
  MoveRecord move_without(
      ChangeGuest::ChangeCase kind, const std::function<void()>& meanwhile = [] {}) {
    cluster_.ledger.before_change = [&, lost = false](const ChangeGuest& change) mutable {
      if (change.change_case() != kind || std::exchange(lost, true)) return;
      meanwhile();
      throw Error(Error::kInvalid, "lost");
    };
    const uint64_t id = cluster_.order(guest_, "b1").id();
    run_until([&] { return cluster_.ledger.moves.contains(id); });
    cluster_.ledger.before_change = {};
    return cluster_.ledger.moves[id];
  }

  SmallCluster cluster_{{"a1", "b1", "b2"}};
  ScriptedGuest& guest_ = cluster_.boot("a1", pages_from(1, 100) + zero_pages(10));
};

TEST_F(LostReport, SourceChecksItsPausedCopyAgainstTheRoot) {
  const MoveRecord move = move_without(ChangeGuest::kChecked);
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED);
  EXPECT_EQ(move.source_check(), MoveRecord::CHECKED);
  EXPECT_EQ(move.stats().pause().pages_wrongly_unread(), 0);
  run_until([&] { return guest_.on("a1").state == ScriptedCopy::State::kDestroyed; });
}

TEST_F(LostReport, SourceFindsThatItsPausedCopyDiffers) {
  const MoveRecord move =
      move_without(ChangeGuest::kChecked, [&] { guest_.on("a1").write_untracked(7, "late"); });
  EXPECT_GT(move.stats().pause().pages_wrongly_unread(), 0);
}

// The destination finds that the image can never be whole. Its guest's death is not yet reported.
class LostImage : public LostReport {
 protected:
  // Returns the move's id once the destination has tried to repair the image.
  uint64_t lose_image(ScriptedCopy::State at_destination) {
    bool has_synced = false;
    cluster_.ledger.before_change = [&](const ChangeGuest& change) {
      has_synced |= change.has_synced();
      if (change.has_synced() || change.has_report()) throw Error(Error::kInvalid, "lost");
    };
    const uint64_t id = cluster_.order(guest_, "b1").id();
    run_until([&] { return has_synced; });
    for (const auto* host : {"b1", "b2"}) cluster_.damage_vault(host);
    guest_.on("b1").state = at_destination;
    proto::GuestRecord& record = cluster_.ledger.guests.at(guest_.name);
    record.mutable_uncommitted()->clear_replicas();
    record.mutable_image()->add_wanted("b1");
    cluster_.poke("b1");
    run_until(
        [&] { return cluster_.log().find("the image of " + guest_.name) != std::string::npos; });
    cluster_.ledger.before_change = {};
    return id;
  }
};

TEST_F(LostImage, AbortsTheMoveOfAGuestThatRuns) {
  const uint64_t id = lose_image(ScriptedCopy::State::kRunning);
  run_until([&] { return cluster_.ledger.moves.contains(id); });
  EXPECT_EQ(cluster_.ledger.moves[id].outcome(), MoveRecord::ABORTED);
  EXPECT_TRUE(guest_.runs_on("b1"));
}

TEST_F(LostImage, LeavesThePausedInstanceForAGuestThatHasDied) {
  const uint64_t id = lose_image(ScriptedCopy::State::kDestroyed);
  EXPECT_TRUE(ledger::is_uncommitted(cluster_.ledger.guests.at(guest_.name), id));
}

}  // namespace
}  // namespace gangway
