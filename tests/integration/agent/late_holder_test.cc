#include "support/gate.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

TEST(LateHolder, HoldsUpOnlyItsOwnPagesAndCausesNoResend) {
  constexpr size_t kShared = 32;
  constexpr size_t kBetween = 15;
  SmallCluster cluster({"a1", "a2", "b1", "b2"});
  cluster.cap_bits_per_second = 40'000'000;  // at which an offer has 32 pages
  Gate& gate = forever<Gate>();
  auto& first = cluster.boot("a1", pages_from(1, kShared) + zero_pages(1));
  first.cues.before_read = [&gate](bool arriving, std::span<const PageNumber> pages) {
    if (!arriving && pages.size() == kShared) gate.pass();
  };
  std::string content;
  for (size_t i = 1; i <= kShared; ++i) content += pages_from(i, 1) + pages_from(i * 100, kBetween);
  auto& second = cluster.boot("a2", content);

  const proto::MoveOrder held = cluster.order(first, "b1");
  run_until([&] { return gate.is_reached.load(); });
  const proto::MoveOrder order = cluster.order(second, "b2");
  run_until([&] { return cluster.arrivals('b') == kShared * kBetween; });
  gate.is_open = true;
  EXPECT_EQ(cluster.outcome(first, held).outcome(), proto::MoveRecord::COMMITTED);
  EXPECT_EQ(cluster.outcome(second, order).stats().pages().found_in_rack(), kShared);
  EXPECT_EQ(cluster.arrivals('b'), cluster.distinct_arrivals('b'));
}

}  // namespace
}  // namespace gangway
