// Offers of more pages than a frame holds, whose pages lie in every kind of place.
#include "support/small_cluster.h"
#include "transfer/wire.h"
#include "vault/frame.h"

namespace gangway {
namespace {

constexpr size_t kPages = 3 * transfer::kMaxPagesInOffer;
static_assert(transfer::kMaxPagesInOffer > 3 * vault::kMaxPagesInFrame);

// Each host's log is mirrored on the next of its rack, and the last's on the first.
class LargeOffers : public testing::Test {
 protected:
  // Moves a new guest, whose memory is then of no use to others.
  proto::PageCounts bring(const std::string& host, const std::string& content) {
    auto& guest = cluster_.boot("a1", content);
    const proto::MoveRecord move = cluster_.move(guest, host);
    EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
    guest.on(host).write(0, zero_pages(content.size() / kPageSize));
    return move.stats().pages();
  }
  // Every third of the pages, so that each offer has over a frame of each third.
  static std::string third(size_t first) {
    std::string content;
    for (size_t page = first; page < kPages; page += 3) content += page_numbered(1 + page);
    return content;
  }

  const std::string all_ = pages_from(1, kPages);
  SmallCluster cluster_{{"a1", "b1", "b2", "b3", "b4", "b5"}};
};

TEST_F(LargeOffers, AreGatheredFromTheOwnLogANeighbourAndTheSourceAtOnce) {
  bring("b1", third(0));
  bring("b2", third(1));
  const proto::PageCounts pages = bring("b2", all_);
  EXPECT_EQ(pages.found_in_rack(), kPages / 3);  // though b2 mirrors them
  EXPECT_EQ(pages.found_on_host(), kPages / 3);
  EXPECT_EQ(pages.crossed(), kPages / 3);
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

// Without zstd, each offer is one pull.
TEST_F(LargeOffers, ThatArePulledAtOnceAreKeptAndSharedFrameByFrame) {
  cluster_.gang.set_compress(false);
  EXPECT_EQ(bring("b1", all_).crossed(), kPages);
  EXPECT_EQ(bring("b3", all_).found_in_rack(), kPages);
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(LargeOffers, FallBackOnMirrorsHereAndElsewhereAndOnlyThenOnTheSource) {
  bring("b1", third(0));  // mirrored at the destination
  bring("b3", third(1));  // at a neighbour
  bring("b5", third(2));  // and on a damaged disk
  for (const std::string host : {"b1", "b3", "b5"}) cluster_.damage_vault(host);
  EXPECT_EQ(bring("b2", all_).crossed(), kPages / 3);
  EXPECT_EQ(cluster_.resends('b'), kPages / 3);
}

TEST_F(LargeOffers, ArriveThoughASlowHostGivesUpTheRackAndItsMirroringAmongDamagedDisks) {
  bring("b1", third(0));
  bring("b3", third(1));
  bring("b5", third(2));
  for (const std::string host : {"b1", "b3", "b5"}) cluster_.damage_vault(host);
  auto& guest = cluster_.boot("a1", all_);
  auto& is_held = forever<std::atomic<bool>>(false);
  guest.cues.before_first_scan = [&is_held] {
    is_held = true;
    is_held.wait(true);
  };
  const proto::MoveOrder order = cluster_.order(guest, "b2");
  run_until([&] { return is_held.load(); });

  const proto::Leader leader = cluster_.ledger.leaders["b"];
  cluster_.slow_down(leader.record().host());
  run_until([&] { return cluster_.ledger.leaders["b"].term() > leader.term(); });
  is_held = false;
  is_held.notify_all();
  cluster_.await_hosts();
  const proto::MoveRecord move = cluster_.outcome(guest, order);
  EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
}

TEST_F(LargeOffers, OfPeersThatGoToEveryHostAtOnceCrossOnce) {
  std::vector<SmallCluster::Trip> trips;
  for (const std::string host : {"b1", "b2", "b3", "b4", "b1", "b2"}) {
    trips.push_back({cluster_.boot("a1", all_), host});
  }
  for (const proto::MoveRecord& move : cluster_.move_together(trips)) {
    EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
  }
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

}  // namespace
}  // namespace gangway
