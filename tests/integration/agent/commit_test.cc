// Sources that lose their first report after the handover, as if their daemons had died.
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

}  // namespace
}  // namespace gangway
