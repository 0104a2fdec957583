#include "dedup/index.h"

#include <numeric>

namespace gangway::dedup {

// Rendezvous hashing with bounded loads.
std::vector<uint16_t> assign_shards(const std::vector<std::string>& hosts) {
  if (hosts.empty()) return {};
  const size_t max = kShards * 9 / 8 / hosts.size() + 1;
  std::vector<size_t> load(hosts.size());
  std::vector<uint16_t> owners(kShards);
  for (size_t shard = 0; shard < kShards; ++shard) {
    uint64_t best = 0;
    for (size_t host = 0; host < hosts.size(); ++host) {
      const uint64_t score = page::hash_text(hosts[host], shard);
      if (load[host] < max && score >= best) {
        best = score;
        owners[shard] = host;
      }
    }
    ++load[owners[shard]];
  }
  return owners;
}

std::optional<Index::Entry> Index::claim(page::Fingerprint fingerprint, Host claimant,
                                         std::optional<Entry> failed) {
  Entry& entry = entries_[fingerprint];
  if (entry.holder != 0 && entry != failed) return entry;
  arrivals_[shard_of(fingerprint)] += entry.holder == 0;
  entry = {claimant, static_cast<uint16_t>(entry.generation + 1)};
  return std::nullopt;
}

void Index::announce(page::Fingerprint fingerprint, Host holder, bool stored) {
  Entry& entry = entries_[fingerprint];
  arrivals_[shard_of(fingerprint)] += entry.holder == 0 && stored;
  if (entry.holder == 0 || stored) entry.holder = holder;
}

void Index::drop(size_t shard) {
  ByFingerprint<Entry>::Shard().swap(entries_.shard(shard));
  arrivals_[shard] = 0;
}

uint64_t Index::memory_of_arrivals() const {
  constexpr uint64_t kMemoryOfEntry = 44;  // in a table that has just doubled
  return kMemoryOfEntry * std::reduce(arrivals_.begin(), arrivals_.end(), uint64_t{0});
}

}  // namespace gangway::dedup
