#include "dedup/memory_index.h"

#include <gmock/gmock.h>

#include "support/held_workers.h"
#include "support/waiting.h"

namespace gangway::dedup {
namespace {

class MemoryIndexes : public testing::Test {
 protected:
  MemoryIndexes() {
    std::iota(fingerprints_.begin(), fingerprints_.end(), 1);
    std::iota(pages_.begin(), pages_.end(), 0);
  }

  Task<> add(ResidentId resident, std::optional<vault::Extent> cached = {}) {
    return index_.add(resident, {{fingerprints_, pages_, cached}});
  }
  MemoryIndex::Entry last() { return result_of(index_.find(fingerprints_)).back(); }

  static constexpr vault::Extent kFrame{.bits = 1 << 20};
  std::vector<page::Fingerprint> fingerprints_ = std::vector<page::Fingerprint>(256);
  std::vector<PageNumber> pages_ = std::vector<PageNumber>(256);
  MemoryIndex index_;
};

TEST_F(MemoryIndexes, KeepThePlaceThatHasLastedUnlessThePageCrossedAgain) {
  EXPECT_FALSE(last());
  result_of(add(1));
  result_of(add(2));
  EXPECT_EQ(last().in_guest, (ResidentPage{1, 255}));
  result_of(add(3, kFrame));
  EXPECT_EQ(last().in_guest, (ResidentPage{3, 255}));
  EXPECT_EQ(last().cached, vault::Location::in(kFrame, 255));
}

TEST_F(MemoryIndexes, NameNoPageThatAWorkerAddsAfterItsWithdrawal) {
  HeldWorkers workers;
  TaskGroup adding;
  adding.start(add(1, kFrame));
  loop().restart();
  loop().poll();
  index_.withdraw(1);
  workers.release();
  result_of(adding.join());

  EXPECT_FALSE(last());
  EXPECT_FALSE(index_.find_one(1));
  proto::ShardContents listed;
  index_.list(shard_of(1), listed);
  EXPECT_EQ(listed.stored_size() + listed.resident_size(), 0);
  result_of(add(2));
  EXPECT_EQ(last().in_guest, (ResidentPage{2, 255}));
}

TEST_F(MemoryIndexes, ForgetAWrongPlaceButNotTheOneThatHasReplacedIt) {
  result_of(add(1));
  const auto old = result_of(index_.find(fingerprints_));
  result_of(add(2, kFrame));
  result_of(index_.forget(fingerprints_, old));
  EXPECT_EQ(last().in_guest, (ResidentPage{2, 255}));
  const auto current = result_of(index_.find(fingerprints_));
  result_of(index_.forget(fingerprints_, current));
  EXPECT_FALSE(last());
}

}  // namespace
}  // namespace gangway::dedup
