#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "page/digest.h"

namespace gangway::dedup {

// A rack's index is split by fingerprint into shards, which are assigned to its live hosts.
constexpr size_t kShards = 1024;
inline size_t shard_of(page::Fingerprint fingerprint) { return fingerprint % kShards; }

// For each shard, an index in `hosts`. No host gets much more than its part, and few shards move
// when a host comes or goes.
std::vector<uint16_t> assign_shards(const std::vector<std::string>& hosts);

// A table by fingerprint that can be listed or dropped a shard at a time, and never grows in one
// long step.
template <typename Value>
class ByFingerprint {
 public:
  using Shard = absl::flat_hash_map<page::Fingerprint, Value>;

  Shard& shard(size_t number) { return shards_[number]; }
  Value& operator[](page::Fingerprint fingerprint) {
    return shards_[shard_of(fingerprint)][fingerprint];
  }
  Value* find(page::Fingerprint fingerprint) {
    Shard& shard = shards_[shard_of(fingerprint)];
    const auto found = shard.find(fingerprint);
    return found == shard.end() ? nullptr : &found->second;
  }
  void prefetch(page::Fingerprint fingerprint) const {
    shards_[shard_of(fingerprint)].prefetch(fingerprint);
  }

 private:
  std::vector<Shard> shards_{kShards};
};

// A dedup server's shards of one gang's index. It says which host has each page, or is pulling it.
// A state machine without I/O.
//
// A claim is never released. If a listed host turns out not to have the page, the host that found
// this out takes its place. The generation ensures that only the first such host succeeds.
class Index {
 public:
  using Host = uint16_t;  // from 1
  struct Entry {
    Host holder = 0;
    uint16_t generation = 0;
    bool operator==(const Entry&) const = default;
  };

  // Returns the host that has the page, or nothing if the claimant must now pull it. The answer can
  // be the claimant itself, for example if it has lost its disk. It should then ask its mirror.
  std::optional<Entry> claim(page::Fingerprint fingerprint, Host claimant,
                             std::optional<Entry> failed = {});

  // Adds a page while a shard is being rebuilt. A stored page replaces one that is only in a guest,
  // since the guest may overwrite that.
  void announce(page::Fingerprint fingerprint, Host holder, bool stored);
  void drop(size_t shard);
  // At most, for the pages that were claimed or stored. A running guest's are left out.
  uint64_t memory_of_arrivals() const;

  void prefetch(page::Fingerprint fingerprint) const { entries_.prefetch(fingerprint); }

 private:
  ByFingerprint<Entry> entries_;
  std::vector<uint32_t> arrivals_ = std::vector<uint32_t>(kShards);
};

}  // namespace gangway::dedup
