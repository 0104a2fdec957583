#include "transfer/page_keeper.h"

#include "page/compression.h"

namespace gangway::transfer {
namespace {

using vault::Location;

// Decides which pages are kept as patches, and returns what their frame holds. Nobody else changes
// the map's entries for these pages while their offer is open.
Buffer contents_of(WrittenPages& written, const vault::PageMap& map) {
  const dedup::VerifiedPages& pages = written.pages;
  if (pages.changes.empty()) return pages.bytes;
  for (size_t k = 0; k < pages.size(); ++k)
    written.patches.push_back(map.patch_for(written.numbers[k], pages.changes[k]));
  written.label.kind = vault::Kind::kPatches;
  return vault::write_patches(written.patches, pages.bytes.span());
}

vault::Patch patch_of(const WrittenPages& written, size_t k) {
  return written.patches.empty() ? vault::Patch() : written.patches[k];
}

class ImageKeeper : public PageKeeper {
 public:
  ImageKeeper(dedup::DedupSession& session, const PageSink& sink)
      : session_(session),
        resident_(store_.add_resident(sink.as_resident())),
        tenant_(store_.id_of_tenant(sink.tenant())),
        image_(writer_, sink.table().size()),
        secret_(session.record_of_secret(sink.isolated_tenant())) {}

  Task<bool> wait_for_room(Priority priority) override {
    const bool waits = !writer_->has_capacity();
    co_await writer_->wait_for_capacity(priority);
    co_return waits;
  }
  Task<bool> give_way_to_recoveries() override { return writer_->give_way_to_recoveries(); }

  // An image lies in one log, so what comes from anywhere else is stored there too.
  Presence find(page::Fingerprint fingerprint, bool is_in_memory, bool& saw_failure) override {
    if (const Location location = store_.find_stored(fingerprint, tenant_).location) {
      if (!writer_->lost().contains(location.frame())) return Presence::kToCopy;
      store_.evict(fingerprint, tenant_);
      saw_failure = true;
    }
    return is_in_memory || store_.has_staged_or_in_own_log(fingerprint) ? Presence::kToStore
                                                                        : Presence::kAbsent;
  }
  std::vector<Location> find_stored(
      const dedup::VerifiedPages& pages,
      std::span<const page::Fingerprint> fingerprints) const override {
    std::vector<Location> locations;
    for (size_t k = 0; k < pages.size(); ++k) {
      const auto [location, tag] = store_.find_stored(fingerprints[pages.which[k]], tenant_);
      if (!location || tag != pages.hashes[k].tag.low || writer_->lost().contains(location.frame()))
        return {};
      locations.push_back(location);
    }
    return locations;
  }

  void prepare(WrittenPages& written) const override {
    const Buffer plain = contents_of(written, image_.map());
    Buffer packed = written.pages.packed;
    if (packed.empty()) packed = page::compress(plain, page::Effort::kQuick);
    written.frame = vault::Frame::make(key_, written.label, packed.span(), plain.size());
  }
  void keep(WrittenPages& written, std::span<const Location> locations) override {
    if (written.frame && !secret_.empty()) {
      const std::string record = std::exchange(secret_, {});
      writer_->append(
          vault::Frame::make(key_, {.kind = vault::Kind::kRecord}, as_bytes(record), record.size()),
          {});
    }
    if (written.frame && session_.is_sharing()) {
      store_.add_own(writer_->log(), locations[0].frame(), written.label, written.pages.hashes,
                     resident_, written.numbers, tenant_);
    }
    for (size_t k = 0; k < written.numbers.size(); ++k) {
      image_.set(written.numbers[k], locations[k], patch_of(written, k));
      if (!written.frame)
        store_.note_placed(written.label.fingerprints[k], resident_, written.numbers[k]);
    }
  }
  void note_zero(PageNumber page) override { image_.set(page, {}); }

  bool has(PageNumber page) const override { return !!image_.map().locations()[page]; }
  Task<> read(PageNumber page, MutableBytes into) const override { return image_.read(page, into); }
  replication::ImageBuilder* image() override { return &image_; }

 private:
  dedup::DedupSession& session_;
  dedup::LocalPageStore& store_ = session_.store();
  const std::shared_ptr<replication::Writer> writer_ = session_.writer();
  const vault::LogKey key_ = writer_->log()->key();
  const dedup::ResidentId resident_;
  const dedup::TenantId tenant_;
  replication::ImageBuilder image_;
  std::string secret_;  // its record, until that is in the log
};

class CacheKeeper : public PageKeeper {
 public:
  CacheKeeper(dedup::DedupSession& session, const PageSink& sink)
      : session_(session),
        resident_(store_.add_resident(sink.as_resident())),
        map_(sink.table().size()),
        secret_(session.record_of_secret(sink.isolated_tenant())) {}

  // A paused guest's pages are few, and never wait.
  Task<bool> wait_for_room(Priority priority) override {
    if (priority == Priority::kUrgent || cache_.has_room()) co_return false;
    co_await cache_.wait_for_room();
    co_return true;
  }
  Task<bool> give_way_to_recoveries() override { co_return false; }

  Presence find(page::Fingerprint fingerprint, bool is_in_memory, bool& /*saw_failure*/) override {
    return is_in_memory || store_.has_staged_or_in_own_log(fingerprint) ? Presence::kToCopy
                                                                        : Presence::kAbsent;
  }
  std::vector<Location> find_stored(const dedup::VerifiedPages& /*pages*/,
                                    std::span<const page::Fingerprint> /*all*/) const override {
    return {};
  }

  void prepare(WrittenPages& written) const override {
    if (written.label.origin == vault::Origin::kRack) return;
    const Buffer plain = contents_of(written, map_);
    const Buffer& packed = written.pages.packed;
    written.cached = {
        .label = {.kind = written.label.kind, .fingerprints = written.label.fingerprints},
        .packed = cache_.copy_in((packed.empty() ? plain : packed).span()),
        .plain_size = plain.size(),
        .compress_to_spill = packed.empty()};
  }
  void keep(WrittenPages& written, std::span<const Location> /*locations*/) override {
    if (written.cached && !secret_.empty()) {
      const std::string record = std::exchange(secret_, {});
      cache_.add({.label = {.kind = vault::Kind::kRecord},
                  .packed = cache_.copy_in(as_bytes(record)),
                  .plain_size = record.size()});
    }
    std::optional<vault::Extent>& frame = written.cached_at;
    if (written.cached) frame = cache_.add(std::move(*written.cached));
    for (size_t k = 0; k < written.numbers.size(); ++k)
      map_.set(written.numbers[k], frame ? Location::in(*frame, k) : Location(),
               patch_of(written, k));
  }
  Task<> share(std::span<const WrittenPages* const> kept) override {
    if (!session_.is_sharing()) co_return;
    std::vector<dedup::MemoryIndex::Arrival> arrivals;
    for (const WrittenPages* each : kept)
      arrivals.push_back({each->label.fingerprints, each->numbers, each->cached_at});
    co_await store_.in_memory().add(resident_, std::move(arrivals));
  }
  void note_zero(PageNumber page) override { map_.set(page, {}); }
  void note_move(MoveId move) override { store_.note_move(move, resident_); }

  bool has(PageNumber page) const override { return !!map_.locations()[page]; }
  Task<> read(PageNumber page, MutableBytes into) const override {
    const auto unpack = [this](vault::Extent frame) {
      return cache_.unpack(frame, Priority::kUrgent);
    };
    return vault::read_pages(map_.locations().subspan(page, 1), into, unpack, Priority::kUrgent);
  }

 private:
  dedup::DedupSession& session_;
  dedup::LocalPageStore& store_ = session_.store();
  dedup::PageCache& cache_ = session_.cache();
  const dedup::ResidentId resident_;
  vault::PageMap map_;
  std::string secret_;  // its record, until that is in the cache
};

class StagingKeeper : public PageKeeper {
 public:
  StagingKeeper(dedup::DedupSession& session, const PageSink& sink)
      : store_(session.store()),
        guest_(sink.as_staged()),
        fingerprinter_(session.fingerprinter(sink.isolated_tenant(), 0)),
        log_(session.staging_log()) {}

  Task<bool> wait_for_room(Priority /*priority*/) override {
    if (guest_->is_withdrawn)
      throw Error(Error::kConflict, "it has changed since the staging was planned");
    if (log_->is_removed()) throw Error(Error::kNoRoom, "its destination's disk has filled up");
    const bool waits = !log_->has_capacity();
    co_await log_->wait_for_capacity();
    co_return waits;
  }
  Task<bool> give_way_to_recoveries() override { co_return false; }

  // What a guest of this host has is stored too, since it may be gone by the drain.
  Presence find(page::Fingerprint fingerprint, bool is_in_memory, bool& /*saw_failure*/) override {
    if (store_.staged().find(fingerprint)) return Presence::kToCopy;
    return is_in_memory || store_.has_staged_or_in_own_log(fingerprint) ? Presence::kToStore
                                                                        : Presence::kAbsent;
  }
  std::vector<Location> find_stored(
      const dedup::VerifiedPages& pages,
      std::span<const page::Fingerprint> fingerprints) const override {
    std::vector<Location> locations;
    for (const uint32_t i : pages.which) {
      if (!locations.emplace_back(store_.staged().find(fingerprints[i]))) return {};
    }
    return locations;
  }

  void prepare(WrittenPages& written) const override {
    written.staged =
        dedup::StagedPages::pack(key_, written.label.fingerprints, written.pages.bytes);
  }
  void keep(WrittenPages& written, std::span<const Location> /*locations*/) override {
    if (guest_->is_withdrawn) return;
    for (const auto& frame : written.staged) store_.staged().append(log_, frame);
    for (size_t k = 0; k < written.numbers.size(); ++k) {
      store_.staged().assign(*guest_, written.numbers[k],
                             fingerprinter_(written.pages.hashes[k].digest),
                             written.label.fingerprints[k]);
    }
  }
  void note_zero(PageNumber /*page*/) override {}

  bool has(PageNumber /*page*/) const override { return false; }
  Task<> read(PageNumber /*page*/, MutableBytes /*into*/) const override { co_return; }

 private:
  dedup::LocalPageStore& store_;
  const std::shared_ptr<dedup::StagedGuest> guest_;
  const page::Fingerprinter fingerprinter_;
  const std::shared_ptr<vault::Log> log_;
  const vault::LogKey key_ = log_->key();
};

class NoKeeper : public PageKeeper {
 public:
  Task<bool> wait_for_room(Priority /*priority*/) override { co_return false; }
  Task<bool> give_way_to_recoveries() override { co_return false; }
  Presence find(page::Fingerprint /*fingerprint*/, bool /*is_in_memory*/,
                bool& /*saw_failure*/) override {
    return Presence::kAbsent;
  }
  std::vector<Location> find_stored(const dedup::VerifiedPages& /*pages*/,
                                    std::span<const page::Fingerprint> /*all*/) const override {
    return {};
  }
  void prepare(WrittenPages& /*written*/) const override {}
  void keep(WrittenPages& /*written*/, std::span<const Location> /*locations*/) override {}
  void note_zero(PageNumber /*page*/) override {}
  bool has(PageNumber /*page*/) const override { return false; }
  Task<> read(PageNumber /*page*/, MutableBytes /*into*/) const override { co_return; }
  bool counts_crossings() const override { return false; }
};

}  // namespace

std::unique_ptr<PageKeeper> make_keeper(Keeping keeping, dedup::DedupSession& session,
                                        const PageSink& sink) {
  if (keeping == Keeping::kImage) return std::make_unique<ImageKeeper>(session, sink);
  if (keeping == Keeping::kNothing) return std::make_unique<NoKeeper>();
  if (keeping == Keeping::kStaged) return std::make_unique<StagingKeeper>(session, sink);
  return std::make_unique<CacheKeeper>(session, sink);
}

}  // namespace gangway::transfer
