#include "guest/disk.h"

#include "guest/floor.h"
#include "unit/lab_guest/fixture.h"

namespace lab {
namespace {

constexpr uint64_t kMiB = 1 << 20;
using Bytes = std::array<uint8_t, kPageSize>;

// A disk of 64 MiB, of which 8 are used, unless `more` says otherwise.
DiskSpec disk_of(const std::string& name, const Json& more = Json::object()) {
  Json json = {{"seed", 1},     {"name", name}, {"size", 64 * kMiB}, {"uses", 8 * kMiB},
               {"compress", 2}, {"dirty", 0},   {"hot", 0.1},        {"pools", Json::array()}};
  json.update(more);
  return parse_disk_spec(json.dump());
}

Json with_base() { return {{"base", {{"name", "os"}, {"size", 4 * kMiB}, {"compress", 2}}}}; }

Json with_pool() {
  const Json pool = {{"name", "small"}, {"size", 2 * kMiB}, {"compress", 2}, {"share", 0.25}};
  return {{"pools", Json::array({pool})}};
}

Bytes block_of(const Disk& disk, uint64_t block) {
  Bytes bytes;
  disk.fill(block, bytes);
  return bytes;
}

TEST(LocalDisk, GuestsShareTheirPoolAtOffsetsOfTheirOwn) {
  const Disk a(disk_of("a", with_pool())), b(disk_of("b", with_pool()));
  ASSERT_EQ(a.own_blocks().size(), 8 * kMiB / kPageSize + kClusterBlocks);
  std::map<Bytes, uint64_t> places;
  for (const uint64_t block : a.own_blocks()) places[block_of(a, block)] = block;
  places.erase(Bytes{});
  uint64_t shared = 0;
  for (const uint64_t block : b.own_blocks()) {
    const auto found = places.find(block_of(b, block));
    shared += found != places.end() && found->second != block ? 1 : 0;
  }
  EXPECT_EQ(shared, 2 * kMiB / kPageSize);
}

TEST(LocalDisk, ADiskThatIsAllUsedKeepsItsLabel) {
  const Disk disk(disk_of("a", {{"uses", 64 * kMiB}}), 10'000);
  EXPECT_EQ(disk.own_blocks().back(), 64 * kMiB / kPageSize - 1);
  EXPECT_EQ(reinterpret_cast<const char*>(block_of(disk, 0).data()), disk.spec().label);
}

TEST(LocalDisk, ABlockMayHoldItsLastFlushedWriteOrALaterOne) {
  const DiskSpec spec = disk_of("a");
  const Disk first(spec);
  const uint64_t block = first.first_block_of(0);
  std::vector<Disk> versions;  // just after each of that block's first three writes
  for (uint64_t write = 0; versions.size() < 3; ++write) {
    if (first.first_block_of(write) == block) versions.emplace_back(spec, write + 1);
  }
  const Disk& flushed = versions[1];
  EXPECT_FALSE(flushed.may_hold(block, block_of(first, block)));
  EXPECT_FALSE(flushed.may_hold(block, block_of(versions[0], block)));
  EXPECT_TRUE(flushed.may_hold(block, block_of(flushed, block)));
  Bytes later = block_of(versions[2], block);
  EXPECT_TRUE(flushed.may_hold(block, later));
  EXPECT_FALSE(flushed.may_hold(block + 1, later));
  later.back() ^= 1;
  EXPECT_FALSE(flushed.may_hold(block, later));
}

TEST(LocalDisk, TheFloorCountsDistinctBlocksOfMemoryDisksAndMissingBasesTogether) {
  const auto floor_with = [](bool base_must_cross, uint64_t writes) {
    Json keys = with_base();
    keys.update(with_pool());
    const Json vms = {{"memory", 2 * kMiB}, {"pools", {{"small", 1}}}};
    std::vector<Snapshot> guests;
    for (const char* name : {"a", "b"}) {
      guests.push_back({spec_of(name, vms), 0, "r01", true, {}});
      guests.back().disks.push_back({disk_of(name, keys), writes, base_must_cross});
    }
    return find_floor(guests);
  };
  constexpr uint64_t kLabels = 2, kPrivate = 12 * kMiB / kPageSize, kPool = 2 * kMiB / kPageSize;
  const Floor plain = floor_with(false, 0);
  EXPECT_EQ(plain.distinct_pages, kLabels + kPrivate + kPool);
  EXPECT_NEAR(plain.bytes, 7 * kMiB, 0.05 * 7 * kMiB);
  EXPECT_EQ(plain.pages, 2 * kPool);
  EXPECT_EQ(floor_with(true, 0).distinct_pages, plain.distinct_pages + 4 * kMiB / kPageSize);
  EXPECT_GT(floor_with(false, 100).distinct_pages, plain.distinct_pages);
}

}  // namespace
}  // namespace lab
