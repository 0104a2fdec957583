#include "dedup/local_page_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

namespace gangway::dedup {
namespace {

size_t position_of(uint32_t index, const IndexList& ascending) {
  return std::ranges::lower_bound(ascending, index) - ascending.begin();
}

}  // namespace

struct LocalPageStore::Reading {
  std::span<const page::Fingerprint> fingerprints;
  const page::Fingerprinter& fingerprinter;
  Priority priority;
  bool& damaged;
  std::vector<VerifiedPages> found;
  IndexList unresolved;

  // Returns those of `tried` that are not among the pages.
  IndexList keep(VerifiedPages pages, const IndexList& tried) {
    IndexList missed;
    if (pages.size() < tried.size()) {
      IndexList good = pages.which;
      std::ranges::sort(good);
      std::ranges::set_difference(tried, good, std::back_inserter(missed));
    }
    unresolved.insert(unresolved.end(), missed.begin(), missed.end());
    if (pages.size() > 0) found.push_back(std::move(pages));
    return missed;
  }
};

ResidentId LocalPageStore::add_resident(std::shared_ptr<ResidentMemory> memory) {
  if (!memory) return 0;
  residents_.push_back(std::move(memory));
  return residents_.size();
}

std::shared_ptr<ResidentMemory> LocalPageStore::memory_of(ResidentId id) const {
  return ResidentIndex::has_issued(id) ? running_->memory_of(id) : residents_[id - 1];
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
  if (std::ranges::any_of(withdrawn_, [&](const auto& each) { return each.second(log->id()); })) {
    has_withdrawn_some_ = true;
    return;
  }
  const auto known = std::ranges::find_if(
      other_logs_, [&](const LogIndex& other) { return &other.log() == log.get(); });
  (known != other_logs_.end() ? *known : other_logs_.emplace_back(log))
      .add(extent, label.kind, fingerprints);
}

void LocalPageStore::note_move(MoveId move, ResidentId resident) {
  residents_of_moves_.emplace(move, resident);
  if (withdrawn_.contains(move)) in_memory_.withdraw(resident);
}

void LocalPageStore::withdraw(MoveId move, std::function<bool(vault::LogId)> may_hold_its_pages) {
  if (!withdrawn_.try_emplace(move, may_hold_its_pages).second) return;
  for (LogIndex& other : other_logs_) {
    if (!may_hold_its_pages(other.log().id())) continue;
    other.erase_all();
    has_withdrawn_some_ = true;
  }
  for (auto [arrival, end] = residents_of_moves_.equal_range(move); arrival != end; ++arrival) {
    in_memory_.withdraw(arrival->second);
    has_withdrawn_some_ = true;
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
  staged_.prefetch(fingerprint);
}

bool LocalPageStore::has_staged_or_in_own_log(page::Fingerprint fingerprint) const {
  return own_entry(fingerprint) || staged_.find(fingerprint);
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

std::pair<LogIndex*, vault::Location> LocalPageStore::find_in_logs(page::Fingerprint fingerprint,
                                                                   vault::Location cached) {
  if (const auto entry = own_entry(fingerprint)) {
    return {&*own_log_, own_log_->location(*entry)};
  }
  if (cached) return {nullptr, cached};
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
    if (!std::ranges::is_sorted(reading.unresolved)) std::ranges::sort(reading.unresolved);
    const IndexList wanted = std::exchange(reading.unresolved, {});
    const std::vector<page::Fingerprint> names = select(fingerprints, wanted);
    const std::vector<MemoryIndex::Entry> known = co_await in_memory_.find(names);
    IndexList in_guests;
    std::vector<ResidentPage> places;
    IndexList staged;
    std::map<LogIndex*, std::pair<IndexList, Locations>> in_logs;
    for (size_t k = 0; k < wanted.size(); ++k) {
      const uint32_t i = wanted[k];
      const Own* own = find_own(fingerprints[i]);
      if (const ResidentPage place = own != nullptr && own->ref ? own->ref : known[k].in_guest) {
        in_guests.push_back(i);
        places.push_back(place);
      } else if (!own_entry(fingerprints[i]) && staged_.find(fingerprints[i])) {
        staged.push_back(i);
      } else if (const auto [log, location] = find_in_logs(fingerprints[i], known[k].cached);
                 location) {
        in_logs[log].first.push_back(i);
        in_logs[log].second.push_back(location);
      }
    }
    if (!in_guests.empty())
      co_await read_resident(reading, std::move(in_guests), std::move(places));
    if (!staged.empty()) co_await read_staged(reading, std::move(staged));
    for (const auto& [log, pages] : in_logs) {
      co_await read_stored(reading, log, pages.first, pages.second);
    }
  }
  co_return std::move(reading.found);
}

Task<> LocalPageStore::read_resident(Reading& reading, IndexList which,
                                     std::vector<ResidentPage> places) {
  struct Batch {
    std::shared_ptr<ResidentMemory> memory;
    std::shared_ptr<const void> pin;
    std::vector<PageNumber> pages;
    IndexList which;
  };
  std::map<ResidentId, Batch> batches;
  for (size_t k = 0; k < which.size(); ++k) {
    const ResidentPage ref = places[k];
    Batch& batch = batches[ref.resident];
    if (!batch.memory) {
      batch.memory = memory_of(ref.resident);
      if (batch.memory) batch.pin = batch.memory->pin();
    }
    if (!batch.pin) continue;
    batch.pages.push_back(ref.page);
    batch.which.push_back(which[k]);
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
  const IndexList missed =
      reading.keep(co_await compute().run(copy_and_hash, reading.priority), which);
  std::vector<MemoryIndex::Entry> wrong;
  for (const uint32_t i : missed) {
    const ResidentPage place = places[position_of(i, which)];
    wrong.push_back({.in_guest = place});
    Own* own = find_own(reading.fingerprints[i]);
    if (own != nullptr && own->ref == place) own->ref = {};
  }
  const std::vector<page::Fingerprint> names = select(reading.fingerprints, missed);
  co_await in_memory_.forget(names, wrong);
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
                             : page_cache_.unpack(frame, reading.priority);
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
  const IndexList missed = reading.keep(std::move(pages), which);
  reading.damaged |= !missed.empty();
  std::vector<MemoryIndex::Entry> wrong;
  for (const uint32_t i : missed) {
    if (stored != nullptr) {
      stored->erase(reading.fingerprints[i]);
    } else {
      wrong.push_back({.cached = locations[position_of(i, which)]});
    }
  }
  const std::vector<page::Fingerprint> names = select(reading.fingerprints, missed);
  if (stored == nullptr) co_await in_memory_.forget(names, wrong);
}

void LocalPageStore::list(size_t shard, proto::ShardContents& into) {
  if (own_log_) own_log_->list(shard, into);
  for (const LogIndex& other : other_logs_) other.list(shard, into);
  staged_.list(shard, into);
  in_memory_.list(shard, into);
}

}  // namespace gangway::dedup
