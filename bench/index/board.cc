#include "board.h"

#include <sys/mman.h>

#include <cmath>
#include <numeric>

#include "base/error.h"

namespace gangway::bench {
namespace {

constexpr double kBucketRatio = 1.05;

}  // namespace

MutableBytes map_shared(size_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw system_error("mapping shared memory");
  return {static_cast<uint8_t*>(memory), bytes};
}

void unmap_shared(MutableBytes memory) { munmap(memory.data(), memory.size()); }

void Histogram::note(Duration time) {
  const size_t bucket = std::ceil(std::log(1 + to_microseconds(time)) / std::log(kBucketRatio));
  ++counts_[std::min(bucket, counts_.size() - 1)];
}

void Histogram::add(const Histogram& other) {
  for (size_t i = 0; i < counts_.size(); ++i) counts_[i] += other.counts_[i];
}

Duration Histogram::quantile(double share) const {
  const double rank = share * std::reduce(counts_.begin(), counts_.end());
  size_t bucket = 0;
  for (uint64_t seen = counts_[0]; seen < rank;) seen += counts_[++bucket];
  return from_seconds(std::pow(kBucketRatio, bucket) / 1e6);
}

void Referee::note(PageId page, size_t holder, bool granted) {
  const uint8_t before = verdicts_[page].fetch_or((holder + 1) | (granted ? kGranted : 0));
  if (granted && (before & kGranted) != 0) ++granted_again_[0];
  if (before != 0 && (before & ~kGranted) != holder + 1) ++wrong_holders_[0];
}

Referee::Ruling Referee::rule() const {
  Ruling ruling{.granted_again = granted_again_[0], .wrong_holders = wrong_holders_[0]};
  for (const uint8_t verdict : verdicts_.all()) {
    ruling.distinct += verdict != 0;
    ruling.never_granted += verdict != 0 && (verdict & kGranted) == 0;
  }
  return ruling;
}

Vaults::Vaults(size_t hosts, size_t max_on_host)
    : room_(max_on_host / dedup::kShards * 5 / 4 + 64),
      fingerprints_(hosts * dedup::kShards * room_),
      counts_(hosts * dedup::kShards) {}

void Vaults::add(size_t host, page::Fingerprint fingerprint) {
  const size_t shelf = host * dedup::kShards + dedup::shard_of(fingerprint);
  GANGWAY_CHECK(counts_[shelf] < room_);
  fingerprints_[shelf * room_ + counts_[shelf]++] = fingerprint;
}

std::span<const page::Fingerprint> Vaults::list(size_t host, size_t share) const {
  const size_t shelf = host * dedup::kShards + share;
  return fingerprints_.all().subspan(shelf * room_, counts_[shelf]);
}

Board::Board(size_t hosts, const Fleet& fleet)
    : figures(hosts),
      referee(fleet.ids()),
      vaults(hosts, (fleet.guests() / hosts + 1) * fleet.pages_per_guest()) {}

}  // namespace gangway::bench
