#include "dedup/resident_index.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "base/memory_limit.h"
#include "base/workers.h"

namespace gangway::dedup {
namespace {

constexpr size_t kPagesInBatch = 4096;
constexpr size_t kLeastSlice = 16 * kPagesInBatch;
constexpr size_t kMostSlices = 256;

}  // namespace

struct ResidentIndex::Batch {
  std::vector<page::Fingerprint> fingerprints;
  std::vector<PageNumber> pages;
};

Task<> ResidentIndex::refresh() {
  const uint64_t wanted = begun_round_ + 1;
  const Semaphore::Permit turn = co_await refreshing_.acquire();
  if (ended_round_ >= wanted) co_return;
  ++begun_round_;

  absl::flat_hash_set<ResidentId> current;
  for (const auto& memory : list_residents_()) {
    if (!memory->isolated_tenant().empty()) continue;
    const ResidentId id = kOwnIds | ++ids_issued_;
    current.insert(id);
    memories_[id] = memory;
    const auto add_its_pages = std::bind_front(&ResidentIndex::add, this, id);
    if (const auto error = co_await try_await(memory->visit_hashes(add_its_pages)))
      spdlog::warn("listing a guest's pages: {}", error->what());
  }
  if (memories_.size() > current.size()) {
    co_await table_.erase_if([&](ResidentPage place) { return !current.contains(place.resident); });
    absl::erase_if(memories_, [&](const auto& each) { return !current.contains(each.first); });
  }
  if (has_left_some_out_.exchange(false))
    spdlog::warn("daemon_memory is short, so some pages of this host's guests will not be reused");
  ended_round_ = begun_round_;
}

Task<> ResidentIndex::add(ResidentId id, const page::DigestTable& table,
                          const page::PageSet& stale) {
  // Advances `page` past the batch.
  const auto take_batch = [&](PageNumber& page, size_t end) {
    Batch batch;
    for (page = table.next_nonzero(page, end); page < end && batch.pages.size() < kPagesInBatch;
         page = table.next_nonzero(page + 1, end)) {
      if (table.digest(page).is_zero() || stale[page]) continue;
      batch.fingerprints.push_back(fingerprinter_(table.digest(page)));
      batch.pages.push_back(page);
    }
    return batch;
  };
  const size_t slice = std::max(kLeastSlice, table.size() / kMostSlices);
  // Nobody waits for the table yet, so threads of any priority may lock it.
  if (!is_filled()) {
    co_return co_await compute().for_slices(table.size(), slice, [&](size_t begin, size_t end) {
      for (PageNumber page = begin; page < end;) insert(id, take_batch(page, end));
    });
  }
  const size_t slices = (table.size() + slice - 1) / slice;
  co_await for_each_index(slices, compute().max_threads(), [&](size_t number) -> Task<> {
    const size_t end = std::min(table.size(), (number + 1) * slice);
    for (PageNumber page = number * slice; page < end;) {
      const Batch batch = co_await compute().run([&] { return take_batch(page, end); });
      co_await on_a_worker(batch.pages.size(), [&] { insert(id, batch); });
    }
  });
}

void ResidentIndex::insert(ResidentId id, const Batch& batch) {
  if (batch.pages.empty()) return;
  is_empty_ = false;
  const bool may_grow = has_memory_to_spare();
  table_.visit(batch.fingerprints, [&](size_t k, Table::Shard& shard) {
    if (may_grow || shard.contains(batch.fingerprints[k])) {
      shard[batch.fingerprints[k]] = {id, batch.pages[k]};
    } else {
      has_left_some_out_.store(true, std::memory_order_relaxed);
    }
  });
}

std::shared_ptr<ResidentMemory> ResidentIndex::memory_of(ResidentId id) const {
  const auto found = memories_.find(id);
  return found == memories_.end() ? nullptr : found->second;
}

void ResidentIndex::forget(Fingerprints fingerprints, std::span<const ResidentPage> wrong) {
  table_.visit(fingerprints, [&](size_t k, Table::Shard& shard) {
    const auto known = shard.find(fingerprints[k]);
    if (known != shard.end() && known->second == wrong[k]) shard.erase(known);
  });
}

void ResidentIndex::list(size_t shard, proto::ShardContents& into) {
  table_.visit_shard(shard, [&](const Table::Shard& entries) {
    for (const auto& [fingerprint, place] : entries) into.add_resident(fingerprint);
  });
}

}  // namespace gangway::dedup
