#include "dedup/index.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace gangway::dedup {
namespace {

constexpr page::Fingerprint kFingerprint = 12345;
constexpr std::nullopt_t kYours = std::nullopt;

TEST(Indexes, GiveAPageToItsFirstClaimantAndOnlyOnce) {
  Index index;
  EXPECT_EQ(index.claim(kFingerprint, 2), kYours);
  EXPECT_EQ(index.claim(kFingerprint, 3).value().holder, 2);
  EXPECT_EQ(index.claim(kFingerprint, 2).value().holder, 2);
  EXPECT_EQ(index.claim(kFingerprint + kShards, 3), kYours);
}

TEST(Indexes, LetOnlyOneOfTheDisappointedTakeAHoldersPlace) {
  Index index;
  index.claim(kFingerprint, 1);
  const auto failed = index.claim(kFingerprint, 2);
  EXPECT_EQ(index.claim(kFingerprint, 2, failed), kYours);
  EXPECT_EQ(index.claim(kFingerprint, 3, failed).value().holder, 2);
}

TEST(Indexes, IgnoreADisappointmentInAHolderThatHasClaimedAgainSince) {
  Index index;
  index.claim(kFingerprint, 1);
  const auto failed = index.claim(kFingerprint, 2);
  EXPECT_EQ(index.claim(kFingerprint, 1, failed), kYours);
  EXPECT_EQ(index.claim(kFingerprint, 2, failed).value().holder, 1);
}

TEST(Indexes, PreferAStoredPageToALentOne) {
  Index index;
  index.announce(kFingerprint, 1, /*stored=*/false);
  index.announce(kFingerprint, 2, /*stored=*/true);
  index.announce(kFingerprint, 3, /*stored=*/false);
  EXPECT_EQ(index.claim(kFingerprint, 4).value().holder, 2);
}

TEST(Indexes, DropOneShardAlone) {
  Index index;
  index.claim(kFingerprint, 1);
  index.claim(kFingerprint + 1, 1);
  index.drop(shard_of(kFingerprint));
  EXPECT_EQ(index.claim(kFingerprint, 2), kYours);
  EXPECT_NE(index.claim(kFingerprint + 1, 2), kYours);
}

std::vector<std::string> rack_of(size_t size) {
  std::vector<std::string> hosts;
  for (size_t i = 0; i < size; ++i) hosts.push_back(fmt::format("r01-h{:02}", i));
  return hosts;
}

TEST(Shards, AreDealtEvenly) {
  EXPECT_THAT(assign_shards({}), testing::IsEmpty());
  for (size_t size = 1; size <= 64; ++size) {
    const std::vector<uint16_t> owners = assign_shards(rack_of(size));
    ASSERT_EQ(owners.size(), kShards);
    std::vector<size_t> load(size);
    for (const uint16_t owner : owners) ++load.at(owner);
    EXPECT_THAT(load, testing::Each(testing::Le(1.15 * kShards / size + 1))) << size;
  }
}

TEST(Shards, MostlyStayWhereTheyAreWhenAHostIsLost) {
  const std::vector<std::string> all = rack_of(32);
  const std::vector<uint16_t> before = assign_shards(all);
  for (size_t lost = 0; lost < all.size(); ++lost) {
    std::vector<std::string> rest = all;
    rest.erase(rest.begin() + lost);
    const std::vector<uint16_t> after = assign_shards(rest);
    size_t moved = 0;
    for (size_t shard = 0; shard < kShards; ++shard)
      moved += all[before[shard]] != rest[after[shard]];
    EXPECT_LT(moved, 3 * kShards / all.size());
  }
}

}  // namespace
}  // namespace gangway::dedup
