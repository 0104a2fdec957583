// Pauses that read all memory take turns on a host.
#include "move/full_reads.h"

#include <thread>

#include "support/small_cluster.h"

namespace gangway {
namespace {

// The first guest goes from a1 to b1, and lingers on its way to the pause. The second is scanned
// once in each round, and would need only a few.
void expect_second_pause_to_wait(const std::string& source, const std::string& destination) {
  SmallCluster cluster({"a1", "a2", "b1", "b2"});
  ScriptedGuest& first = cluster.boot("a1", pages_from(1, 100));
  ScriptedGuest& second = cluster.boot(source, pages_from(1000, 100));
  const Time began = now();
  std::atomic<bool> first_has_turn = false, second_has_waited = false, overtook = false;
  first.cues.on_approach = [&] {
    first_has_turn = true;
    std::this_thread::sleep_for(10ms);
    return second_has_waited || overtook;
  };
  second.cues.after_scan = [&](int scan) { second_has_waited = scan >= 10; };
  Time second_paused;
  second.cues.before_pause = [&] {
    second_paused = now();
    overtook = !second_has_waited;
  };
  const proto::MoveOrder order = cluster.order(first, "b1");
  run_until([&] { return first_has_turn.load(); });
  EXPECT_EQ(cluster.move(second, destination).outcome(), proto::MoveRecord::COMMITTED);
  EXPECT_EQ(cluster.outcome(first, order).outcome(), proto::MoveRecord::COMMITTED);
  EXPECT_TRUE(!overtook || second_paused >= began + move::FullReads::kLongestTurn);
}

TEST(ReadTurns, AtASource) { expect_second_pause_to_wait("a1", "b2"); }
TEST(ReadTurns, AtADestination) { expect_second_pause_to_wait("a2", "b1"); }

}  // namespace
}  // namespace gangway
