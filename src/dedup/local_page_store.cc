#include "dedup/local_page_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

namespace gangway::dedup {

struct LocalPageStore::Reading {
  std::span<const page::Fingerprint> fingerprints;
  const page::Fingerprinter& fingerprinter;
  Priority priority;
  bool& damaged;
  std::vector<VerifiedPages> found;
  IndexList unresolved;

  // Returns those of `tried` that are not among the pages.
  IndexList keep(VerifiedPages pages, const IndexList& tried) {
    IndexList good = pages.which;
    std::ranges::sort(good);
    IndexList missed;
    std::ranges::set_difference(tried, good, std::back_inserter(missed));
    unresolved.insert(unresolved.end(), missed.begin(), missed.end());
    if (pages.size() > 0) found.push_back(std::move(pages));
    return missed;
  }
};

Task<> LocalPageStore::add_pages_of(std::shared_ptr<ResidentMemory> memory,
                                    page::Fingerprinter fingerprinter) {
  const ResidentId resident = add_resident(memory);
  has_resident_pages_ = true;
  co_await memory->visit_hashes([&](const page::DigestTable& table, const page::PageSet& stale) {
    // Each thread fills its own shards.
    return compute().for_slices(kShards, kShards / 4, [&](size_t first_shard, size_t end_shard) {
      for (PageNumber page = 0; page < table.size(); ++page) {
        const page::Digest& digest = table.digest(page);
        if (digest.is_zero() || stale[page]) continue;
        const page::Fingerprint fingerprint = fingerprinter(digest);
        if (shard_of(fingerprint) >= first_shard && shard_of(fingerprint) < end_shard)
          resident_pages_[fingerprint].ref = {resident, page};
      }
    });
  });
}

ResidentId LocalPageStore::add_resident(std::shared_ptr<ResidentMemory> memory) {
  if (!memory) return 0;
  residents_.push_back(std::move(memory));
  return residents_.size();
}

TenantId LocalPageStore::id_of_tenant(std::string_view tenant) {
  return tenants_.try_emplace(std::string(tenant), tenants_.size()).first->second;
}

void LocalPageStore::add_own(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                             const vault::Frame::Label& label, std::span<const page::Hashes> hashes,
                             ResidentId resident, std::span<const PageNumber> pages,
                             TenantId tenant) {
  if (!own_log_) own_log_.emplace(log);
  for (size_t slot = 0; tenants_.size() > 1 && slot < label.fingerprints.size(); ++slot) {
    const auto old = own_entry(label.fingerprints[slot]);
    if (old && tenant_of_frame_[old->frame] != tenant)
      displaced_[{label.fingerprints[slot], tenant_of_frame_[old->frame]}] = *old;
  }
  tenant_of_frame_.push_back(tenant);
  own_log_->add(extent, label.kind, share_fingerprints(label.fingerprints));
  std::vector<Own>& own = own_.emplace_back(hashes.size());
  for (size_t slot = 0; slot < own.size(); ++slot)
    own[slot] = {{resident, pages[slot]}, hashes[slot].tag.low};
}

void LocalPageStore::add_other(const std::shared_ptr<vault::Log>& log, vault::Extent extent,
                               const vault::Frame::Label& label) {
  check_on_loop();
  const SharedFingerprints fingerprints = share_fingerprints(label.fingerprints);
  if (label.origin != vault::Origin::kRack)
    core_transfers_.add({CoreTransfer::id_of(log->id(), extent), label.origin, fingerprints});
  if (label.fingerprints.empty()) return;
  const auto known = std::ranges::find_if(
      other_logs_, [&](const LogIndex& other) { return &other.log() == log.get(); });
  (known != other_logs_.end() ? *known : other_logs_.emplace_back(log))
      .add(extent, label.kind, fingerprints);
}

void LocalPageStore::add_arrived(std::span<const page::Fingerprint> fingerprints,
                                 ResidentId resident, std::span<const PageNumber> pages,
                                 std::optional<vault::Extent> cached) {
  has_resident_pages_ = true;
  for (const page::Fingerprint fingerprint : fingerprints) resident_pages_.prefetch(fingerprint);
  for (size_t k = 0; k < pages.size(); ++k) {
    InMemory& known = resident_pages_[fingerprints[k]];
    if (cached) known.cached = vault::Location::in(*cached, k);
    if (cached || known.ref.resident == 0) known.ref = {resident, pages[k]};
  }
}

void LocalPageStore::note_placed(page::Fingerprint fingerprint, ResidentId resident,
                                 PageNumber page) {
  // The old reference is kept. One that has stayed valid so far is probably to a cold page, and a
  // new one to a hot page.
  Own* own = find_own(fingerprint);
  if (own != nullptr && own->ref.resident == 0) own->ref = {resident, page};
}

void LocalPageStore::prefetch(page::Fingerprint fingerprint) const {
  if (own_log_) own_log_->prefetch(fingerprint);
  if (has_resident_pages_) resident_pages_.prefetch(fingerprint);
  staged_.prefetch(fingerprint);
}

LocalPageStore::Found LocalPageStore::find(page::Fingerprint fingerprint) {
  if (own_entry(fingerprint) || staged_.find(fingerprint)) return {true};
  const InMemory* known = has_resident_pages_ ? resident_pages_.find(fingerprint) : nullptr;
  return {.is_fast = known != nullptr && (known->ref.resident != 0 || known->cached)};
}

LocalPageStore::Stored LocalPageStore::find_stored(page::Fingerprint fingerprint,
                                                   TenantId tenant) const {
  std::optional<LogIndex::Entry> entry = own_entry(fingerprint);
  if (entry && tenant_of_frame_[entry->frame] != tenant) {
    const auto older = displaced_.find(std::pair(fingerprint, tenant));
    entry = older != displaced_.end() ? std::optional(older->second) : std::nullopt;
  }
  if (!entry || !own_log_->is_whole(*entry)) return {};
  return {own_log_->location(*entry), own_[entry->frame][entry->slot].tag};
}

void LocalPageStore::prefetch_other_logs(page::Fingerprint fingerprint) const {
  for (const LogIndex& other : other_logs_) other.prefetch(fingerprint);
}

bool LocalPageStore::has_in_other_log(page::Fingerprint fingerprint) const {
  return std::ranges::any_of(
      other_logs_, [&](const LogIndex& log) { return log.find(fingerprint).has_value(); });
}

void LocalPageStore::evict(page::Fingerprint fingerprint, TenantId tenant) {
  displaced_.erase(std::pair(fingerprint, tenant));
  const auto entry = own_entry(fingerprint);
  if (entry && tenant_of_frame_[entry->frame] == tenant) own_log_->erase(fingerprint);
}

std::optional<LogIndex::Entry> LocalPageStore::own_entry(page::Fingerprint fingerprint) const {
  return own_log_ ? own_log_->find(fingerprint) : std::nullopt;
}

LocalPageStore::Own* LocalPageStore::find_own(page::Fingerprint fingerprint) {
  const auto entry = own_entry(fingerprint);
  return entry ? &own_[entry->frame][entry->slot] : nullptr;
}

LocalPageStore::ResidentPageRef* LocalPageStore::find_resident(page::Fingerprint fingerprint) {
  if (Own* own = find_own(fingerprint); own != nullptr && own->ref.resident != 0) return &own->ref;
  InMemory* known = resident_pages_.find(fingerprint);
  return known != nullptr && known->ref.resident != 0 ? &known->ref : nullptr;
}

std::pair<LogIndex*, vault::Location> LocalPageStore::find_in_logs(page::Fingerprint fingerprint) {
  if (const auto entry = own_entry(fingerprint)) {
    return {&*own_log_, own_log_->location(*entry)};
  }
  if (const InMemory* known = resident_pages_.find(fingerprint); known != nullptr && known->cached)
    return {nullptr, known->cached};
  for (LogIndex& other : other_logs_) {
    if (const auto entry = other.find(fingerprint)) return {&other, other.location(*entry)};
  }
  return {};
}

Task<std::vector<VerifiedPages>> LocalPageStore::read(
    std::span<const page::Fingerprint> fingerprints, IndexList which,
    const page::Fingerprinter& fingerprinter, Priority priority, bool& damaged) {
  // Each pass tries the best remaining source of every page, and forgets the sources that fail.
  Reading reading{fingerprints, fingerprinter, priority, damaged, {}, std::move(which)};
  while (!reading.unresolved.empty()) {
    std::ranges::sort(reading.unresolved);
    IndexList in_memory;
    IndexList staged;
    std::map<LogIndex*, std::pair<IndexList, Locations>> in_logs;
    for (const uint32_t i : std::exchange(reading.unresolved, {})) {
      if (find_resident(fingerprints[i]) != nullptr) {
        in_memory.push_back(i);
      } else if (!own_entry(fingerprints[i]) && staged_.find(fingerprints[i])) {
        staged.push_back(i);
      } else if (const auto [log, location] = find_in_logs(fingerprints[i]); location) {
        in_logs[log].first.push_back(i);
        in_logs[log].second.push_back(location);
      }
    }
    if (!in_memory.empty()) co_await read_resident(reading, std::move(in_memory));
    if (!staged.empty()) co_await read_staged(reading, std::move(staged));
    for (const auto& [log, wanted] : in_logs) {
      co_await read_stored(reading, log, wanted.first, wanted.second);
    }
  }
  co_return std::move(reading.found);
}

Task<> LocalPageStore::read_resident(Reading& reading, IndexList which) {
  struct Batch {
    std::shared_ptr<ResidentMemory> memory;
    std::shared_ptr<const void> pin;
    std::vector<PageNumber> pages;
    IndexList which;
  };
  std::map<ResidentId, Batch> batches;
  for (const uint32_t i : which) {
    const ResidentPageRef ref = *find_resident(reading.fingerprints[i]);
    Batch& batch = batches[ref.resident];
    if (!batch.memory) batch = {residents_[ref.resident - 1], residents_[ref.resident - 1]->pin()};
    if (!batch.pin) continue;
    batch.pages.push_back(ref.page);
    batch.which.push_back(i);
  }
  std::vector<uint64_t> stored_tags;
  IndexList copied;
  for (const auto& [resident, batch] : batches) {
    for (const uint32_t i : batch.which) {
      const Own* own = find_own(reading.fingerprints[i]);
      stored_tags.push_back(own != nullptr ? own->tag : 0);
      copied.push_back(i);
    }
  }
  const auto copy_and_hash = [&] {
    const Buffer bytes(copied.size() * kPageSize);
    MutableBytes rest = bytes.span();
    for (const auto& [resident, batch] : batches) {
      if (batch.pin) batch.memory->read(batch.pages, rest);
      rest = rest.subspan(batch.pages.size() * kPageSize);
    }
    return VerifiedPages::verify(bytes, copied, reading.fingerprints, reading.fingerprinter,
                                 stored_tags);
  };
  for (const uint32_t i :
       reading.keep(co_await compute().run(copy_and_hash, reading.priority), which)) {
    if (ResidentPageRef* ref = find_resident(reading.fingerprints[i])) *ref = {};
  }
}

Task<> LocalPageStore::read_staged(Reading& reading, IndexList which) {
  VerifiedPages pages =
      co_await staged_.read(reading.fingerprints, which, reading.fingerprinter, reading.priority);
  reading.damaged |= !reading.keep(std::move(pages), which).empty();
}

// A page that cannot be read stays incomplete, so it fails its check as a damaged one does.
Task<> LocalPageStore::read_stored(Reading& reading, LogIndex* stored, IndexList which,
                                   Locations locations) {
  const Buffer bytes(which.size() * kPageSize);
  std::ranges::fill(bytes.span(), 0);
  const auto unpack = [&](vault::Extent frame) {
    return stored != nullptr ? stored->log().unpack(frame, reading.priority)
                             : page_cache_->unpack(frame, reading.priority);
  };
  const vault::ContentsSource frames =
      cache_.before(unpack, stored != nullptr ? stored->log().id() : 0);
  if (const auto error = co_await try_await(
          vault::read_pages(locations, bytes.span(), frames, reading.priority))) {
    spdlog::warn("reading {} stored pages: {}", which.size(), error->what());
  }
  VerifiedPages pages = co_await compute().run(
      [&] {
        return VerifiedPages::verify(bytes, which, reading.fingerprints, reading.fingerprinter);
      },
      reading.priority);
  for (const uint32_t i : reading.keep(std::move(pages), which)) {
    if (stored != nullptr) {
      stored->erase(reading.fingerprints[i]);
    } else {
      resident_pages_[reading.fingerprints[i]].cached = {};
    }
    reading.damaged = true;
  }
}

void LocalPageStore::list(size_t shard, proto::ShardContents& into) {
  if (own_log_) own_log_->list(shard, into);
  for (const LogIndex& other : other_logs_) other.list(shard, into);
  staged_.list(shard, into);
  for (const auto& [fingerprint, known] : resident_pages_.shard(shard)) {
    if (known.cached) {
      into.add_stored(fingerprint);
    } else if (known.ref.resident != 0) {
      into.add_resident(fingerprint);
    }
  }
}

}  // namespace gangway::dedup
