// Pauses that read all memory take turns on a host.
#include "move/read_turn.h"

#include <thread>

#include "support/small_cluster.h"

namespace gangway {
namespace {

struct Hosts {
  const char* source;
  const char* destination;
};
class ReadTurns : public testing::TestWithParam<Hosts> {};

// The first guest goes from a1 to b1, and lingers on its way to the pause. The second is scanned
// once in each round, and would need only a few.
TEST_P(ReadTurns, ASecondPauseWaitsForTheFirst) {
  SmallCluster cluster({"a1", "a2", "b1", "b2"});
  ScriptedGuest& first = cluster.boot("a1", pages_from(1, 100));
  ScriptedGuest& second = cluster.boot(GetParam().source, pages_from(1000, 100));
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
  EXPECT_EQ(cluster.move(second, GetParam().destination).outcome(), proto::MoveRecord::COMMITTED);
  EXPECT_EQ(cluster.outcome(first, order).outcome(), proto::MoveRecord::COMMITTED);
  EXPECT_TRUE(!overtook || second_paused >= began + move::ReadTurn::kLongest);
}

INSTANTIATE_TEST_SUITE_P(AtEitherEnd, ReadTurns,
                         testing::Values(Hosts{"a1", "b2"}, Hosts{"a2", "b1"}),
                         [](const auto& info) { return std::string("From_") + info.param.source; });

}  // namespace
}  // namespace gangway
