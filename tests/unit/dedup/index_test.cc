#include "dedup/index.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace gangway::dedup {
namespace {

constexpr page::Name kName = 12345;
constexpr std::nullopt_t kYours = std::nullopt;

TEST(Indexes, GiveAPageToItsFirstClaimantAndOnlyOnce) {
  Index index;
  EXPECT_EQ(index.claim(kName, 2), kYours);
  EXPECT_EQ(index.claim(kName, 3).value().holder, 2);
  EXPECT_EQ(index.claim(kName, 2).value().holder, 2);
  EXPECT_EQ(index.claim(kName + kShares, 3), kYours);
}

TEST(Indexes, LetOnlyOneOfTheDisappointedTakeAHoldersPlace) {
  Index index;
  index.claim(kName, 1);
  const auto failed = index.claim(kName, 2);
  EXPECT_EQ(index.claim(kName, 2, failed), kYours);
  EXPECT_EQ(index.claim(kName, 3, failed).value().holder, 2);
}

TEST(Indexes, IgnoreADisappointmentInAHolderThatHasClaimedAgainSince) {
  Index index;
  index.claim(kName, 1);
  const auto failed = index.claim(kName, 2);
  EXPECT_EQ(index.claim(kName, 1, failed), kYours);
  EXPECT_EQ(index.claim(kName, 2, failed).value().holder, 1);
}

TEST(Indexes, PreferAStoredPageToALentOne) {
  Index index;
  index.announce(kName, 1, /*stored=*/false);
  index.announce(kName, 2, /*stored=*/true);
  index.announce(kName, 3, /*stored=*/false);
  EXPECT_EQ(index.claim(kName, 4).value().holder, 2);
}

TEST(Indexes, DropOneShareAlone) {
  Index index;
  index.claim(kName, 1);
  index.claim(kName + 1, 1);
  index.drop(share_of(kName));
  EXPECT_EQ(index.claim(kName, 2), kYours);
  EXPECT_NE(index.claim(kName + 1, 2), kYours);
}

std::vector<std::string> rack_of(size_t size) {
  std::vector<std::string> hosts;
  for (size_t i = 0; i < size; ++i) hosts.push_back(fmt::format("r01-h{:02}", i));
  return hosts;
}

TEST(Shares, AreDealtEvenly) {
  EXPECT_THAT(deal_shares({}), testing::IsEmpty());
  for (size_t size = 1; size <= 64; ++size) {
    const std::vector<uint16_t> owners = deal_shares(rack_of(size));
    ASSERT_EQ(owners.size(), kShares);
    std::vector<size_t> load(size);
    for (const uint16_t owner : owners) ++load.at(owner);
    EXPECT_THAT(load, testing::Each(testing::Le(1.15 * kShares / size + 1))) << size;
  }
}

TEST(Shares, MostlyStayWhereTheyAreWhenAHostIsLost) {
  const std::vector<std::string> all = rack_of(32);
  const std::vector<uint16_t> before = deal_shares(all);
  for (size_t lost = 0; lost < all.size(); ++lost) {
    std::vector<std::string> rest = all;
    rest.erase(rest.begin() + lost);
    const std::vector<uint16_t> after = deal_shares(rest);
    size_t moved = 0;
    for (size_t share = 0; share < kShares; ++share)
      moved += all[before[share]] != rest[after[share]];
    EXPECT_LT(moved, 3 * kShares / all.size());
  }
}

}  // namespace
}  // namespace gangway::dedup
