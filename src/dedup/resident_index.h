#pragma once

#include "base/async.h"
#include "dedup/by_fingerprint.h"
#include "dedup/resident_memory.h"
#include "proto/dedup.pb.h"

namespace gangway::dedup {

// Says where each page of this host's running guests may be. All gangs that have the same
// fingerprints use one, so its size does not grow with their number. It lists no isolated guest,
// since any host of the rack can test a guess against it. Loop only, except where noted.
//
// It only saves pages from crossing at all, so it takes no new entries while memory is short.
class ResidentIndex {
 public:
  using Fingerprints = std::span<const page::Fingerprint>;

  ResidentIndex(page::Fingerprinter fingerprinter, ListResidents list_residents)
      : fingerprinter_(fingerprinter), list_residents_(std::move(list_residents)) {}

  // Returns once it lists the guests as they were at some time after this call. Calls that overlap
  // share a round. A page that has stayed is listed throughout. Call it before any other method.
  Task<> refresh();
  bool is_filled() const { return ended_round_ > 0; }

  static bool has_issued(ResidentId id) { return (id & kOwnIds) != 0; }
  std::shared_ptr<ResidentMemory> memory_of(ResidentId id) const;  // null if it is out of date

  // These two may be called by a worker. The first calls found(k, place) for each that it lists.
  void find(Fingerprints fingerprints, const auto& found) {
    table_.visit(fingerprints, [&](size_t k, const Table::Shard& shard) {
      if (const auto known = shard.find(fingerprints[k]); known != shard.end())
        found(k, known->second);
    });
  }
  void forget(Fingerprints fingerprints, std::span<const ResidentPage> wrong);

  bool is_empty() const { return is_empty_; }
  void list(size_t shard, proto::ShardContents& into);

 private:
  using Table = ByFingerprint<ResidentPage>;
  struct Batch;
  static constexpr ResidentId kOwnIds = 1U << 31;  // a gang numbers its own guests from 1

  Task<> add(ResidentId id, const page::DigestTable& table, const page::PageSet& stale);
  void insert(ResidentId id, const Batch& batch);

  const page::Fingerprinter fingerprinter_;
  const ListResidents list_residents_;
  Table table_;
  absl::flat_hash_map<ResidentId, std::shared_ptr<ResidentMemory>> memories_;
  ResidentId ids_issued_ = 0;  // each round gives every guest a new one
  Semaphore refreshing_;
  uint64_t begun_round_ = 0;
  uint64_t ended_round_ = 0;
  std::atomic<bool> is_empty_ = true;
  std::atomic<bool> has_left_some_out_ = false;  // in this round
};

}  // namespace gangway::dedup
