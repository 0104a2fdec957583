#include "dedup/resident_index.h"

#include <gmock/gmock.h>

#include "base/memory_limit.h"
#include "support/pages.h"
#include "support/waiting.h"

namespace gangway::dedup {
namespace {

constexpr size_t kPages = 300;

struct Guest : ResidentMemory {
  explicit Guest(uint64_t first, std::string tenant = "") : tenant(std::move(tenant)) {
    write(first);
  }
  void write(uint64_t first) {
    const auto hashes = page::hash_pages(as_bytes(pages_from(first, kPages)));
    for (PageNumber page = 0; page < kPages; ++page) table.set(page, hashes[page]);
  }

  std::string_view isolated_tenant() const override { return tenant; }
  Task<> visit_hashes(Visitor visit) override {
    ++visits;
    const Semaphore::Permit permit = co_await lock.acquire();
    co_await visit(table, page::PageSet(kPages));
  }
  std::shared_ptr<const void> pin() const override { return nullptr; }
  void read(std::span<const PageNumber> /*pages*/, MutableBytes /*into*/) const override {}

  std::string tenant;
  page::DigestTable table{kPages};
  Semaphore lock;
  int visits = 0;
};

class ResidentIndexes : public testing::Test {
 protected:
  ~ResidentIndexes() override { limit_queues_by(UINT64_MAX); }

  std::shared_ptr<Guest> start(uint64_t first, std::string tenant = "") {
    const auto guest = std::make_shared<Guest>(first, std::move(tenant));
    guests_.push_back(guest);
    return guest;
  }
  // How many of those pages it finds in that guest.
  size_t found_in(const std::shared_ptr<Guest>& guest, uint64_t first) {
    std::vector<page::Fingerprint> fingerprints;
    for (const page::Hashes& each : page::hash_pages(as_bytes(pages_from(first, kPages))))
      fingerprints.push_back(fingerprinter_(each.digest));
    size_t found = 0;
    index_.find(fingerprints, [&](size_t k, ResidentPage place) {
      found += place.page == k && index_.memory_of(place.resident) == guest;
    });
    return found;
  }
  size_t listed() {
    proto::ShardContents contents;
    for (size_t shard = 0; shard < kShards; ++shard) index_.list(shard, contents);
    return contents.resident_size();
  }

  const page::Fingerprinter fingerprinter_{7, 8, ""};
  Residents guests_;
  ResidentIndex index_{fingerprinter_, [this] { return guests_; }};
};

TEST_F(ResidentIndexes, ListOnlyWhatSharingGuestsHadInTheLastRound) {
  const auto writer = start(1000);
  const auto isolated_later = start(2000);
  start(3000, "bank");
  start(4000);
  result_of(index_.refresh());
  EXPECT_EQ(listed(), 3 * kPages);

  writer->write(5000);
  isolated_later->tenant = "bank";
  guests_.pop_back();
  const auto newcomer = start(6000);
  result_of(index_.refresh());
  EXPECT_EQ(found_in(writer, 5000), kPages);
  EXPECT_EQ(found_in(newcomer, 6000), kPages);
  EXPECT_EQ(listed(), 2 * kPages);
}

TEST_F(ResidentIndexes, ServeAHundredGangsWithTwoRoundsAndLoseNoPageMeanwhile) {
  const auto first = start(1000);
  const auto last = start(2000);
  result_of(index_.refresh());

  Semaphore::Permit held = result_of(last->lock.acquire());
  TaskGroup gangs;
  gangs.start(index_.refresh());
  run_until([&] { return last->visits == 2; });
  EXPECT_EQ(found_in(first, 1000) + found_in(last, 2000), 2 * kPages);
  first->write(3000);  // the open round has passed it
  for (int gang = 1; gang < 100; ++gang) gangs.start(index_.refresh());
  loop().restart();
  loop().poll();
  held.reset();
  result_of(gangs.join());
  EXPECT_EQ(first->visits, 3);
  EXPECT_EQ(found_in(first, 3000), kPages);
}

TEST_F(ResidentIndexes, KeepTheirPagesAndTakeNoMoreWhileMemoryIsShort) {
  const auto early = start(1000);
  result_of(index_.refresh());
  start(2000);
  limit_queues_by(kMiB);
  result_of(index_.refresh());
  EXPECT_EQ(found_in(early, 1000), kPages);
  EXPECT_EQ(listed(), kPages);
}

}  // namespace
}  // namespace gangway::dedup
