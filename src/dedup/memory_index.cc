#include "dedup/memory_index.h"

#include "base/workers.h"

namespace gangway::dedup {

// Nobody waits for the table yet, so threads of any priority may fill it.
Task<> MemoryIndex::add_guest(ResidentMemory& memory, ResidentId resident,
                              const page::Fingerprinter& fingerprinter) {
  constexpr size_t kPagesInBatch = 4096;
  constexpr size_t kLeastSlice = 16 * kPagesInBatch;
  constexpr size_t kMostSlices = 256;
  is_empty_ = false;
  co_await memory.visit_hashes([&](const page::DigestTable& table, const page::PageSet& stale) {
    const auto add_slice = [&](size_t begin, size_t end) {
      for (PageNumber page = table.next_nonzero(begin, end); page < end;) {
        std::vector<page::Fingerprint> fingerprints;
        std::vector<PageNumber> pages;
        for (; page < end && pages.size() < kPagesInBatch;
             page = table.next_nonzero(page + 1, end)) {
          if (table.digest(page).is_zero() || stale[page]) continue;
          fingerprints.push_back(fingerprinter(table.digest(page)));
          pages.push_back(page);
        }
        table_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
          shard[fingerprints[k]].in_guest = {resident, pages[k]};
        });
      }
    };
    return compute().for_slices(table.size(), std::max(kLeastSlice, table.size() / kMostSlices),
                                add_slice);
  });
}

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
  if (!wrong.empty())
    co_await on_a_worker(wrong.size(), [&] { table_.visit(fingerprints, forget_one); });
}

void MemoryIndex::copy_entries(Fingerprints fingerprints, std::span<Entry> into) {
  table_.visit(fingerprints, [&](size_t k, const Table::Shard& shard) {
    if (const auto known = shard.find(fingerprints[k]); known != shard.end())
      into[k] = known->second;
  });
}

Task<std::vector<MemoryIndex::Entry>> MemoryIndex::find(Fingerprints fingerprints) {
  std::vector<Entry> entries(fingerprints.size());
  if (is_empty_) co_return entries;
  co_await on_a_worker(entries.size(), [&] { copy_entries(fingerprints, entries); });
  if (withdrawn_.empty()) co_return entries;
  for (Entry& entry : entries) entry = without_withdrawn(entry);
  co_return entries;
}

MemoryIndex::Entry MemoryIndex::find_one(page::Fingerprint fingerprint) {
  Entry entry;
  if (!is_empty_) copy_entries({&fingerprint, 1}, {&entry, 1});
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
