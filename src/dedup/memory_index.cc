#include "dedup/memory_index.h"

#include "base/workers.h"

namespace gangway::dedup {

Task<> MemoryIndex::add(ResidentId resident, std::vector<Arrival> arrivals) {
  if (withdrawn_.contains(resident)) co_return;
  std::vector<page::Fingerprint> fingerprints;
  for (const auto& [names, pages, cached] : arrivals) {
    if (cached) resident_of_cached_[cached->bits] = resident;
    fingerprints.insert(fingerprints.end(), names.begin(), names.end());
  }
  is_empty_ = false;
  co_await on_a_worker(fingerprints.size(), [&, withdrawn = withdrawn_] {
    std::vector<Entry> entries;
    for (const auto& [names, pages, cached] : arrivals) {
      for (size_t k = 0; k < names.size(); ++k) {
        entries.push_back({pages.empty() ? ResidentPage() : ResidentPage{resident, pages[k]},
                           cached ? vault::Location::in(*cached, k) : vault::Location()});
      }
    }
    table_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
      const auto [in_guest, cached] = entries[k];
      Entry& known = shard[fingerprints[k]];
      if (cached) known.cached = cached;
      if (in_guest && (cached || !known.in_guest || withdrawn.contains(known.in_guest.resident)))
        known.in_guest = in_guest;
    });
  });
}

Task<> MemoryIndex::forget(Fingerprints fingerprints, std::span<const Entry> wrong) {
  const auto forget_one = [&](size_t k, Table::Shard& shard) {
    const auto known = shard.find(fingerprints[k]);
    if (known == shard.end()) return;
    if (known->second.in_guest == wrong[k].in_guest) known->second.in_guest = {};
    if (known->second.cached == wrong[k].cached) known->second.cached = {};
  };
  if (wrong.empty()) co_return;
  co_await on_a_worker(wrong.size(), [&] {
    table_.visit(fingerprints, forget_one);
    if (!has_residents()) return;
    std::vector<ResidentPage> places;
    for (const Entry& each : wrong) places.push_back(each.in_guest);
    residents_->forget(fingerprints, places);
  });
}

void MemoryIndex::copy_entries(Fingerprints fingerprints, std::span<Entry> into) {
  table_.visit(fingerprints, [&](size_t k, const Table::Shard& shard) {
    if (const auto known = shard.find(fingerprints[k]); known != shard.end())
      into[k] = known->second;
  });
  // A page that a running guest has kept so far is likelier to last than one that has just come.
  if (has_residents())
    residents_->find(fingerprints, [&](size_t k, ResidentPage place) { into[k].in_guest = place; });
}

Task<std::vector<MemoryIndex::Entry>> MemoryIndex::find(Fingerprints fingerprints) {
  std::vector<Entry> entries(fingerprints.size());
  if (is_empty()) co_return entries;
  co_await on_a_worker(entries.size(), [&] { copy_entries(fingerprints, entries); });
  if (withdrawn_.empty()) co_return entries;
  for (Entry& entry : entries) entry = without_withdrawn(entry);
  co_return entries;
}

MemoryIndex::Entry MemoryIndex::find_one(page::Fingerprint fingerprint) {
  Entry entry;
  if (!is_empty()) copy_entries({&fingerprint, 1}, {&entry, 1});
  return without_withdrawn(entry);
}

MemoryIndex::Entry MemoryIndex::without_withdrawn(Entry entry) const {
  if (withdrawn_.empty()) return entry;
  if (withdrawn_.contains(entry.in_guest.resident)) entry.in_guest = {};
  if (entry.cached && withdrawn_.contains(resident_of_cached_.at(entry.cached.frame().bits)))
    entry.cached = {};
  return entry;
}

void MemoryIndex::list(size_t shard, proto::ShardContents& into) {
  table_.visit_shard(shard, [&](const Table::Shard& entries) {
    for (const auto& [fingerprint, listed] : entries) {
      const Entry entry = without_withdrawn(listed);
      if (entry.cached) {
        into.add_stored(fingerprint);
      } else if (entry.in_guest) {
        into.add_resident(fingerprint);
      }
    }
  });
}

}  // namespace gangway::dedup
