#include "dedup/index.h"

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
  auto& [entry, is_doubted] = entries_[fingerprint];
  is_doubted = false;
  if (entry.holder != 0 && entry != failed) return entry;
  entry = {claimant, static_cast<uint16_t>(entry.generation + 1)};
  return std::nullopt;
}

void Index::announce(page::Fingerprint fingerprint, Host holder, bool stored) {
  auto& [entry, is_doubted] = entries_[fingerprint];
  is_doubted = false;
  if (entry.holder == 0 || stored) entry.holder = holder;
}

void Index::drop(size_t shard) { ByFingerprint<Kept>::Shard().swap(entries_.shard(shard)); }

size_t Index::size() {
  size_t sum = 0;
  for (size_t shard = 0; shard < kShards; ++shard) sum += entries_.shard(shard).size();
  return sum;
}

void Index::doubt(size_t shard) {
  for (auto& [fingerprint, kept] : entries_.shard(shard)) kept.is_doubted = true;
}

void Index::confirm(page::Fingerprint fingerprint) {
  if (Kept* kept = entries_.find(fingerprint)) kept->is_doubted = false;
}

void Index::drop_doubted(size_t shard) {
  absl::erase_if(entries_.shard(shard), [](const auto& each) { return each.second.is_doubted; });
  entries_.shard(shard).rehash(0);
}

}  // namespace gangway::dedup
