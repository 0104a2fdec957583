#include "dedup/index.h"

#include "base/memory_limit.h"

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

std::vector<std::optional<Index::Entry>> Index::claim(
    std::span<const page::Fingerprint> fingerprints, Host claimant, std::span<const Entry> failed,
    Index* residents) {
  std::vector<std::optional<Entry>> answers(fingerprints.size());
  if (residents != nullptr && failed.empty()) {
    residents->entries_.visit(fingerprints, [&](size_t k, const Table::Shard& shard) {
      if (const auto known = shard.find(fingerprints[k]); known != shard.end())
        answers[k] = {.holder = known->second.holder};
    });
  }
  entries_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
    if (answers[k] && !shard.contains(fingerprints[k])) return;
    Entry& entry = shard[fingerprints[k]];
    if (entry.holder != 0 && (failed.empty() || entry != failed[k])) {
      answers[k] = entry;
      return;
    }
    arrivals_[shard_of(fingerprints[k])] += entry.holder == 0;
    entry = {claimant, static_cast<uint16_t>(entry.generation + 1)};
  });
  return answers;
}

void Index::announce(std::span<const page::Fingerprint> fingerprints, Host holder, bool stored) {
  entries_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
    Entry& entry = shard[fingerprints[k]];
    if (entry.holder == 0 && stored) ++arrivals_[shard_of(fingerprints[k])];
    if (entry.holder == 0 || stored) entry.holder = holder;
  });
}

void Index::announce_in_round(std::span<const page::Fingerprint> fingerprints, Host holder,
                              uint16_t round) {
  const bool may_grow = has_memory_to_spare();
  entries_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
    if (!may_grow && !shard.contains(fingerprints[k])) return;
    Entry& entry = shard[fingerprints[k]];
    if (entry.holder == 0 || entry.generation != round) entry = {holder, round};
  });
}

Task<> Index::drop_rounds_before(uint16_t round) {
  return entries_.erase_if([round](Entry entry) { return entry.generation != round; });
}

void Index::drop(size_t shard) {
  entries_.visit_shard(shard, [&](Table::Shard& entries) {
    Table::Shard().swap(entries);
    arrivals_[shard] = 0;
  });
}

uint64_t Index::memory_of_arrivals() {
  constexpr uint64_t kMemoryOfEntry = 44;  // in a table that has just doubled
  uint64_t entries = 0;
  for (size_t shard = 0; shard < kShards; ++shard)
    entries_.visit_shard(shard, [&](const Table::Shard&) { entries += arrivals_[shard]; });
  return kMemoryOfEntry * entries;
}

}  // namespace gangway::dedup
