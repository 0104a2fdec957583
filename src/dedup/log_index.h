#pragma once

#include <absl/container/flat_hash_set.h>

#include "dedup/core_transfer_log.h"
#include "dedup/index.h"
#include "vault/log.h"

namespace gangway::dedup {

// Maps a fingerprint to its location in one log. A host indexes every page of its own log and of
// the log that it mirrors, so this must be small. The fingerprints are in one dense list for each
// frame, and the hash tables hold only four bytes that point into those lists. Loop only.
class LogIndex {
 public:
  struct Entry {
    uint32_t frame : 24;  // numbered from 0, as they were added, unless some were dropped
    uint32_t slot : 8;
  };

  explicit LogIndex(std::shared_ptr<vault::Log> log);
  LogIndex(const LogIndex&) = delete;
  LogIndex& operator=(const LogIndex&) = delete;

  vault::Log& log() const { return *log_; }

  // A fingerprint that is known already stands for the new page from now on.
  void add(vault::Extent extent, vault::Kind kind, SharedFingerprints fingerprints);
  void erase(page::Fingerprint fingerprint);
  void erase_all();

  void prefetch(page::Fingerprint fingerprint) const {
    shards_[shard_of(fingerprint)].prefetch(fingerprint);
  }
  std::optional<Entry> find(page::Fingerprint fingerprint) const;
  vault::Location location(Entry entry) const;
  bool is_whole(Entry entry) const { return frames_[entry.frame].kind == vault::Kind::kPages; }
  void list(size_t shard, proto::ShardContents& into) const;

  uint32_t frame_numbers() const { return frames_.size(); }  // all are below this
  size_t frames_held() const { return frames_.size() - free_numbers_.size(); }
  size_t pages_held() const { return pages_held_; }  // in those, listed or not
  size_t slots_in(uint32_t frame) const;
  // The slots of a frame that find() can give, with their fingerprints.
  std::vector<std::pair<uint32_t, page::Fingerprint>> listed_in(uint32_t frame) const;
  vault::Extent drop(uint32_t frame);  // a later frame gets its number

 private:
  struct Frame {
    vault::Extent extent;
    vault::Kind kind;
    bool is_all_listed;  // each slot is what the table has for its fingerprint
    SharedFingerprints fingerprints;
    const page::Fingerprint* first;  // of those
  };
  // Hashes and compares an entry as its fingerprint.
  struct AsFingerprint {
    using is_transparent = void;
    const std::vector<Frame>* frames;

    page::Fingerprint of(page::Fingerprint fingerprint) const { return fingerprint; }
    page::Fingerprint of(Entry entry) const { return (*frames)[entry.frame].first[entry.slot]; }
    size_t operator()(auto key) const { return absl::Hash<page::Fingerprint>()(of(key)); }
    bool operator()(auto a, auto b) const { return of(a) == of(b); }
  };
  using Shard = absl::flat_hash_set<Entry, AsFingerprint, AsFingerprint>;

  const std::shared_ptr<vault::Log> log_;
  std::vector<Frame> frames_;
  std::vector<uint32_t> free_numbers_;
  size_t pages_held_ = 0;
  std::vector<Shard> shards_;
  mutable Entry last_found_{};
};

}  // namespace gangway::dedup
