// Gangs that are open together, and what the hosts keep for them.
#include "dedup/service.h"
#include "support/members.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

constexpr size_t kPages = 300;

class OpenGangs : public testing::Test {
 protected:
  // Moves those pages to b1, in the present gang.
  uint64_t crossed_with(uint64_t first) {
    const proto::MoveRecord move =
        cluster_.move(cluster_.boot("a1", pages_from(first, kPages)), "b1");
    EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
    return move.stats().pages().crossed();
  }
  void open_another() { cluster_.gang.set_id(cluster_.gang.id() + "-too"); }

  SmallCluster cluster_{{"a1", "b1", "b2", "b3"}, /*scrubs=*/false};
};

TEST_F(OpenGangs, ShareTablesOfRunningGuestsWhichEachBringsUpToDate) {
  cluster_.boot("b2", pages_from(1000, kPages));
  cluster_.boot("b3", pages_from(2000, kPages));
  EXPECT_EQ(crossed_with(1000), 0);
  const std::string earlier = cluster_.gang.id();

  cluster_.boot("b1", pages_from(3000, kPages));
  cluster_.boot("b3", pages_from(4000, kPages));
  cluster_.boot("b3", pages_from(5000, kPages), "bank");
  cluster_.boot("b2", pages_from(6000, kPages));
  open_another();
  EXPECT_EQ(crossed_with(3000), 0);
  EXPECT_EQ(crossed_with(4000), 0);
  EXPECT_EQ(crossed_with(5000), kPages);

  cluster_.gang.set_id(earlier);
  EXPECT_EQ(crossed_with(2000), 0);
  EXPECT_EQ(crossed_with(6000), 0);  // so the earlier gang has no tables of its own
}

TEST_F(OpenGangs, APageThatItsGuestHasOverwrittenCrossesOnce) {
  ScriptedGuest& resident = cluster_.boot("b2", pages_from(1000, kPages));
  crossed_with(2000);
  open_another();
  crossed_with(3000);
  resident.on("b2").write(0, zero_pages(kPages));
  const size_t before = cluster_.arrivals('b');
  cluster_.move_together({{cluster_.boot("a1", pages_from(1000, kPages)), "b1"},
                          {cluster_.boot("a1", pages_from(1000, kPages)), "b3"}});
  EXPECT_EQ(cluster_.arrivals('b') - before, kPages);
}

// One host, with a dedup service and no guests.
class GangsOfAHost : public testing::Test {
 protected:
  GangsOfAHost() {
    spawn("b1", member_.run());
    proto::SyncRack request;
    request.set_cap_bits_per_second(1'000'000'000);
    for (int number = 0; number < 2; ++number) {
      proto::Gang& gang = *request.add_gangs();
      gang.set_id(fmt::format("d-{}", number));
      gang.set_fingerprint_bytes(8);
    }
    members_.sync_rack("b", request);
  }

  Members members_;
  rack::Member& member_ = members_.member("b1");
  dedup::Service& dedup_ = forever<dedup::Service>(
      forever<vault::Vault>(members_.scratch / "b1"), member_, "",
      [] { return dedup::Residents(); }, forever<dedup::CacheBudget>());
};

TEST_F(GangsOfAHost, EndWhileItIsOutOfItsRackForWantOfMemory) {
  const std::weak_ptr<dedup::DedupSession> ending = result_of(dedup_.session("d-0"));
  const auto lasting = result_of(dedup_.session("d-1"));
  member_.network().peers().limit_memory(1);
  run_until([&] { return member_.leader() == nullptr; });

  members_.ledger.open_gangs.erase("d-0");
  member_.permissions().renew("d-0");  // as it does every ten seconds
  run_until([&] { return ending.expired(); });
  EXPECT_FALSE(lasting->stopped());

  member_.network().peers().limit_memory(UINT64_MAX);
  run_until([&] { return member_.leader() != nullptr; });
}

}  // namespace
}  // namespace gangway
