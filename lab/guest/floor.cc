#include "floor.h"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "replay.h"

namespace lab {
namespace {

constexpr size_t kShards = 256;
constexpr uint32_t kSlicePages = 4096;

struct Place {
  uint32_t guest;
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
      : guests_(guests), replays_(guests.size()), verdicts_(guests.size()) {}

  Floor run() {
    in_parallel(guests_.size(), [&](size_t i) {
      replays_[i] = std::make_unique<Replay>(guests_[i].spec, guests_[i].writes);
      verdicts_[i].resize(guests_[i].spec.pages);
    });
    std::vector<Place> slices;
    for (uint32_t i = 0; i < guests_.size(); ++i) {
      for (uint32_t at = 0; at < replays_[i]->pages(); at += kSlicePages) slices.push_back({i, at});
    }
    in_parallel(slices.size(), [&](size_t i) { sight(slices[i]); });
    in_parallel(kShards, [&](size_t i) { judge(std::move(shards_[i].sightings)); });
    return measure();
  }

 private:
  void sight(Place first) {
    const Snapshot& guest = guests_[first.guest];
    const uint64_t domain = derive(0, guest.spec.isolated_tenant);
    const uint32_t end = std::min(guest.spec.pages, first.page + kSlicePages);
    static constexpr std::array<uint8_t, kPageSize> kZeros{};
    std::array<uint8_t, kPageSize> content{};
    uint64_t zero_pages = 0;
    for (uint32_t page = first.page; page < end; ++page) {
      replays_[first.guest]->fill(page, content);
      if (content == kZeros) {
        ++zero_pages;
        continue;
      }
      const XXH128_hash_t hash = XXH3_128bits(content.data(), content.size());
      Shard& shard = shards_[hash.low64 % kShards];
      const std::lock_guard lock(shard.mutex);
      shard.sightings.push_back({{hash.low64, hash.high64 ^ domain}, {first.guest, page}});
    }
    if (guest.leaving) zero_pages_ += zero_pages;
  }

  // Marks the first place of each content that has to cross.
  void judge(std::vector<Sighting> sightings) {
    std::ranges::sort(sightings);
    uint64_t shared_pages = 0;
    for (auto first = sightings.begin(), end = first; first != sightings.end(); first = end) {
      uint64_t leaving = 0;
      bool one_rack = true;
      for (; end != sightings.end() && end->hash == first->hash; ++end) {
        const Snapshot& holder = guests_[end->place.guest];
        leaving += holder.leaving ? 1 : 0;
        one_rack = one_rack && holder.rack == guests_[first->place.guest].rack;
      }
      if (first->place.guest != (end - 1)->place.guest) shared_pages += leaving;
      if (leaving == static_cast<uint64_t>(end - first)) {
        verdicts_[first->place.guest][first->place.page] =
            one_rack ? Verdict::kFromItsRack : Verdict::kFromAnyRack;
      }
    }
    shared_pages_ += shared_pages;
  }

  Floor measure() const {
    Floor floor{.zero_pages = zero_pages_, .shared_pages = shared_pages_};
    std::map<std::string, std::vector<Place>> by_tenant;
    std::map<std::pair<std::string, std::string>, std::vector<Place>> by_rack_and_tenant;
    for (uint32_t i = 0; i < guests_.size(); ++i) {
      const Snapshot& guest = guests_[i];
      if (!guest.leaving) continue;
      floor.pages += guest.spec.pages;
      auto& all = by_tenant[guest.spec.isolated_tenant];
      auto& own = by_rack_and_tenant[{guest.rack, guest.spec.isolated_tenant}];
      for (uint32_t page = 0; page < guest.spec.pages; ++page) {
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
          replays_[places[next].guest]->fill(places[next].page, Page(&batch[size], kPageSize));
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

  const std::vector<Snapshot>& guests_;
  std::vector<std::unique_ptr<Replay>> replays_;
  std::vector<std::vector<Verdict>> verdicts_;
  std::vector<Shard> shards_{kShards};
  std::atomic<uint64_t> zero_pages_ = 0;
  std::atomic<uint64_t> shared_pages_ = 0;
};

}  // namespace

Floor find_floor(const std::vector<Snapshot>& guests) { return Survey(guests).run(); }

}  // namespace lab
