#pragma once

#include <absl/container/flat_hash_set.h>

#include "dedup/resident_index.h"
#include "proto/dedup.pb.h"
#include "vault/log.h"

namespace gangway::dedup {

// Says where in this host's memory each page of one gang may be: in a guest, or in the page cache.
// Its own table has the pages that came with the gang, and it looks the others up in a
// ResidentIndex. Both are large, so the workers do the searching. Loop only.
class MemoryIndex {
 public:
  struct Entry {
    ResidentPage in_guest;
    vault::Location cached;

    explicit operator bool() const { return in_guest || cached; }
  };
  using Fingerprints = std::span<const page::Fingerprint>;
  struct Arrival {
    Fingerprints fingerprints;
    std::span<const PageNumber> pages;    // in the guest; none if they are only in the cache
    std::optional<vault::Extent> cached;  // if they are a frame of the page cache
  };

  explicit MemoryIndex(ResidentIndex* residents = nullptr) : residents_(residents) {}

  // Adds pages that have come for that guest.
  Task<> add(ResidentId resident, std::vector<Arrival> arrivals);
  // From now on it names none of the pages that were added for that guest, or will be.
  void withdraw(ResidentId resident) { withdrawn_.insert(resident); }
  // Forgets the places in `wrong`, unless others have replaced them.
  Task<> forget(Fingerprints fingerprints, std::span<const Entry> wrong);

  Task<std::vector<Entry>> find(Fingerprints fingerprints);
  Entry find_one(page::Fingerprint fingerprint);
  void list(size_t shard, proto::ShardContents& into);  // but for those of the ResidentIndex

 private:
  using Table = ByFingerprint<Entry>;

  bool has_residents() const { return residents_ != nullptr && !residents_->is_empty(); }
  bool is_empty() const { return is_empty_ && !has_residents(); }
  void copy_entries(Fingerprints fingerprints, std::span<Entry> into);
  Entry without_withdrawn(Entry entry) const;

  ResidentIndex* const residents_;
  Table table_;
  bool is_empty_ = true;
  absl::flat_hash_map<uint64_t, ResidentId> resident_of_cached_;  // by the bits of a frame's extent
  absl::flat_hash_set<ResidentId> withdrawn_;
};

}  // namespace gangway::dedup
