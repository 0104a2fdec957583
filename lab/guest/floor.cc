#include "floor.h"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "replay.h"

namespace lab {
namespace {

constexpr size_t kShards = 256;
constexpr uint32_t kSlicePages = 4096;

// A guest's memory, the blocks of a local disk that are its own, or a base that has to cross.
struct Region {
  const Snapshot* guest;
  std::string isolated_tenant;
  uint32_t pages;
  std::function<void(uint32_t, Page)> fill;
  bool is_memory = false;
};

uint32_t as_page_count(uint64_t blocks) {
  if (blocks > UINT32_MAX) throw std::runtime_error("a disk has too many blocks for the floor");
  return static_cast<uint32_t>(blocks);
}

Region memory_of(const Snapshot& guest) {
  const auto replay = std::make_shared<Replay>(guest.spec, guest.writes);
  return {&guest, guest.spec.isolated_tenant, replay->pages(),
          std::bind_front(&Replay::fill, replay), true};
}

Region own_blocks_of(const Snapshot& guest, const Snapshot::LocalDisk& local) {
  const auto disk = std::make_shared<Disk>(local.spec, local.writes);
  const auto blocks = std::make_shared<std::vector<uint64_t>>(disk->own_blocks());
  return {&guest, guest.spec.isolated_tenant, as_page_count(blocks->size()),
          [disk, blocks](uint32_t page, Page into) { disk->fill((*blocks)[page], into); }};
}

// Those of one guest are next to each other.
std::vector<Region> regions_of(const std::vector<Snapshot>& guests) {
  std::vector<Region> memories(guests.size());
  in_parallel(guests.size(), [&](size_t i) { memories[i] = memory_of(guests[i]); });
  std::vector<Region> regions;
  std::set<std::pair<std::string, std::string>> bases_of_racks;
  for (const Region& memory : memories) {
    const Snapshot& guest = *regions.emplace_back(memory).guest;
    for (const Snapshot::LocalDisk& disk : guest.disks) {
      regions.push_back(own_blocks_of(guest, disk));
      if (disk.base_must_cross && disk.spec.base &&
          bases_of_racks.emplace(disk.spec.base->name, guest.rack).second) {
        const Base base(disk.spec.seed, *disk.spec.base);
        regions.push_back(
            {&guest, "", as_page_count(base.blocks()), std::bind_front(&Base::fill, base)});
      }
    }
  }
  return regions;
}

struct Place {
  uint32_t region;
  uint32_t page;
  auto operator<=>(const Place&) const = default;
};

// A non-zero page. Those of different isolated tenants never have the same hash.
struct Sighting {
  std::pair<uint64_t, uint64_t> hash;
  Place place;
  auto operator<=>(const Sighting&) const = default;
};

enum class Verdict : uint8_t { kNeedNotCross, kFromAnyRack, kFromItsRack };

class Survey {
 public:
  explicit Survey(const std::vector<Snapshot>& guests)
      : regions_(regions_of(guests)), verdicts_(regions_.size()) {}

  Floor run() {
    std::vector<Place> slices;
    for (uint32_t i = 0; i < regions_.size(); ++i) {
      verdicts_[i].resize(regions_[i].pages);
      for (uint32_t at = 0; at < regions_[i].pages; at += kSlicePages) slices.push_back({i, at});
    }
    in_parallel(slices.size(), [&](size_t i) { sight(slices[i]); });
    in_parallel(kShards, [&](size_t i) { judge(std::move(shards_[i].sightings)); });
    return measure();
  }

 private:
  void sight(Place first) {
    const Region& region = regions_[first.region];
    const uint64_t domain = derive(0, region.isolated_tenant);
    const uint32_t end = std::min(region.pages, first.page + kSlicePages);
    static constexpr std::array<uint8_t, kPageSize> kZeros{};
    std::array<uint8_t, kPageSize> content{};
    uint64_t zero_pages = 0;
    for (uint32_t page = first.page; page < end; ++page) {
      region.fill(page, content);
      if (content == kZeros) {
        ++zero_pages;
        continue;
      }
      const XXH128_hash_t hash = XXH3_128bits(content.data(), content.size());
      Shard& shard = shards_[hash.low64 % kShards];
      const std::lock_guard lock(shard.mutex);
      shard.sightings.push_back({{hash.low64, hash.high64 ^ domain}, {first.region, page}});
    }
    if (region.guest->leaving && region.is_memory) zero_pages_ += zero_pages;
  }

  // Marks the first place of each content that has to cross.
  void judge(std::vector<Sighting> sightings) {
    std::ranges::sort(sightings);
    uint64_t shared_pages = 0;
    for (auto first = sightings.begin(), end = first; first != sightings.end(); first = end) {
      uint64_t leaving = 0;
      uint64_t leaving_memory = 0;
      bool one_rack = true;
      const Snapshot* first_holder = regions_[first->place.region].guest;
      for (; end != sightings.end() && end->hash == first->hash; ++end) {
        const Region& region = regions_[end->place.region];
        leaving += region.guest->leaving ? 1 : 0;
        leaving_memory += region.guest->leaving && region.is_memory ? 1 : 0;
        one_rack = one_rack && region.guest->rack == first_holder->rack;
      }
      if (first_holder != regions_[(end - 1)->place.region].guest) shared_pages += leaving_memory;
      if (leaving == static_cast<uint64_t>(end - first)) {
        verdicts_[first->place.region][first->place.page] =
            one_rack ? Verdict::kFromItsRack : Verdict::kFromAnyRack;
      }
    }
    shared_pages_ += shared_pages;
  }

  Floor measure() const {
    Floor floor{.zero_pages = zero_pages_, .shared_pages = shared_pages_};
    std::map<std::string, std::vector<Place>> by_tenant;
    std::map<std::pair<std::string, std::string>, std::vector<Place>> by_rack_and_tenant;
    for (uint32_t i = 0; i < regions_.size(); ++i) {
      const Region& region = regions_[i];
      if (!region.guest->leaving) continue;
      if (region.is_memory) floor.pages += region.pages;
      auto& all = by_tenant[region.isolated_tenant];
      auto& own = by_rack_and_tenant[{region.guest->rack, region.isolated_tenant}];
      for (uint32_t page = 0; page < region.pages; ++page) {
        if (verdicts_[i][page] != Verdict::kNeedNotCross) all.push_back({i, page});
        if (verdicts_[i][page] == Verdict::kFromItsRack) own.push_back({i, page});
      }
    }
    std::map<std::string, uint64_t> tenant_bytes;
    for (const auto& [tenant, places] : by_tenant) {
      floor.distinct_pages += places.size();
      floor.bytes += tenant_bytes[tenant] = compressed_size(places);
    }
    for (const auto& [key, places] : by_rack_and_tenant) {
      const auto& [rack, tenant] = key;
      floor.rack_bytes[rack] +=
          places == by_tenant[tenant] ? tenant_bytes[tenant] : compressed_size(places);
    }
    return floor;
  }

  uint64_t compressed_size(std::span<const Place> places) const {
    std::atomic<uint64_t> total = 0;
    in_parallel((places.size() + kSlicePages - 1) / kSlicePages, [&](size_t slice) {
      const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(),
                                                                      ZSTD_freeCCtx);
      std::vector<uint8_t> batch(kBatchPages * kPageSize);
      std::vector<uint8_t> packed(ZSTD_compressBound(batch.size()));
      const size_t end = std::min(places.size(), (slice + 1) * kSlicePages);
      for (size_t next = slice * kSlicePages; next < end;) {
        size_t size = 0;
        for (; size < batch.size() && next < end; size += kPageSize, ++next) {
          regions_[places[next].region].fill(places[next].page, Page(&batch[size], kPageSize));
        }
        size = ZSTD_compressCCtx(zstd.get(), packed.data(), packed.size(), batch.data(), size, 1);
        if (ZSTD_isError(size)) throw std::runtime_error(ZSTD_getErrorName(size));
        total += size;
      }
    });
    return total;
  }

  struct alignas(64) Shard {
    std::mutex mutex;
    std::vector<Sighting> sightings;
  };

  std::vector<Region> regions_;
  std::vector<std::vector<Verdict>> verdicts_;
  std::vector<Shard> shards_{kShards};
  std::atomic<uint64_t> zero_pages_ = 0;
  std::atomic<uint64_t> shared_pages_ = 0;
};

}  // namespace

Floor find_floor(const std::vector<Snapshot>& guests) { return Survey(guests).run(); }

}  // namespace lab
