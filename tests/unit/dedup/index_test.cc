#include "dedup/index.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <barrier>
#include <thread>

namespace gangway::dedup {
namespace {

constexpr page::Fingerprint kFingerprint = 12345;
constexpr std::nullopt_t kYours = std::nullopt;

std::optional<Index::Entry> claim(Index& index, page::Fingerprint fingerprint, Index::Host claimant,
                                  std::optional<Index::Entry> failed = {}) {
  std::vector<Index::Entry> all_failed;
  if (failed) all_failed.push_back(*failed);
  return index.claim({&fingerprint, 1}, claimant, all_failed).at(0);
}

TEST(Indexes, GiveAPageToItsFirstClaimantAndOnlyOnce) {
  Index index;
  EXPECT_EQ(claim(index, kFingerprint, 2), kYours);
  EXPECT_EQ(claim(index, kFingerprint, 3).value().holder, 2);
  EXPECT_EQ(claim(index, kFingerprint, 2).value().holder, 2);
  EXPECT_EQ(claim(index, kFingerprint + kShards, 3), kYours);
}

TEST(Indexes, GiveAPageThatOneClaimRepeatsToItsFirstMention) {
  Index index;
  const auto answers = index.claim(std::vector<page::Fingerprint>{7, 8, 7}, 1);
  EXPECT_THAT(answers, testing::ElementsAre(kYours, kYours, Index::Entry{1, 1}));
}

// Run it under ThreadSanitizer too.
TEST(Indexes, GiveEachPageToOneOfManyThreads) {
  constexpr size_t kThreads = 8;
  constexpr size_t kPages = 200 * 512;
  Index index;
  std::vector<page::Fingerprint> all(kPages);
  std::iota(all.begin(), all.end(), 1);
  std::vector<std::atomic<int>> winners(kPages);
  std::barrier together(kThreads);
  const auto claim_all = [&](Index::Host host) {
    for (size_t at = 0; at < kPages; at += 512) {
      together.arrive_and_wait();
      const auto answers = index.claim(std::span(all).subspan(at, 512), host);
      for (size_t k = 0; k < answers.size(); ++k) winners[at + k] += !answers[k];
    }
  };
  std::vector<std::jthread> threads;
  for (size_t host = 1; host <= kThreads; ++host) threads.emplace_back(claim_all, host);
  threads.clear();
  EXPECT_EQ(std::ranges::count_if(winners, [](const auto& count) { return count == 1; }), kPages);
  EXPECT_EQ(index.memory_of_arrivals() % kPages, 0);
}

TEST(Indexes, LetOnlyOneOfTheDisappointedTakeAHoldersPlace) {
  Index index;
  claim(index, kFingerprint, 1);
  const auto failed = claim(index, kFingerprint, 2);
  EXPECT_EQ(claim(index, kFingerprint, 2, failed), kYours);
  EXPECT_EQ(claim(index, kFingerprint, 3, failed).value().holder, 2);
}

TEST(Indexes, IgnoreADisappointmentInAHolderThatHasClaimedAgainSince) {
  Index index;
  claim(index, kFingerprint, 1);
  const auto failed = claim(index, kFingerprint, 2);
  EXPECT_EQ(claim(index, kFingerprint, 1, failed), kYours);
  EXPECT_EQ(claim(index, kFingerprint, 2, failed).value().holder, 1);
}

TEST(Indexes, PreferAStoredPageToALentOne) {
  Index index;
  index.announce({&kFingerprint, 1}, 1, /*stored=*/false);
  index.announce({&kFingerprint, 1}, 2, /*stored=*/true);
  index.announce({&kFingerprint, 1}, 3, /*stored=*/false);
  EXPECT_EQ(claim(index, kFingerprint, 4).value().holder, 2);
}

TEST(Indexes, DropOneShardAlone) {
  Index index;
  claim(index, kFingerprint, 1);
  claim(index, kFingerprint + 1, 1);
  index.drop(shard_of(kFingerprint));
  EXPECT_EQ(claim(index, kFingerprint, 2), kYours);
  EXPECT_NE(claim(index, kFingerprint + 1, 2), kYours);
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
