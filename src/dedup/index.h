#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "page/digest.h"

namespace gangway::dedup {

// A rack's index is split by name into shards, which are assigned to its live hosts.
constexpr size_t kShards = 1024;
inline size_t shard_of(page::Name name) { return name % kShards; }

// For each shard, an index in `hosts`. No host gets much more than its part, and few shards move
// when a host comes or goes.
std::vector<uint16_t> assign_shards(const std::vector<std::string>& hosts);

// A table by name that can be listed or dropped a shard at a time, and never grows in one long
// step.
template <typename Value>
class ByName {
 public:
  using Shard = absl::flat_hash_map<page::Name, Value>;

  Shard& shard(size_t number) { return shards_[number]; }
  Value& operator[](page::Name name) { return shards_[shard_of(name)][name]; }
  Value* find(page::Name name) {
    Shard& shard = shards_[shard_of(name)];
    const auto found = shard.find(name);
    return found == shard.end() ? nullptr : &found->second;
  }
  void erase(page::Name name) { shards_[shard_of(name)].erase(name); }
  void prefetch(page::Name name) const { shards_[shard_of(name)].prefetch(name); }

 private:
  std::vector<Shard> shards_{kShards};
};

// A dedup server's shards of one gang's index: which host has, or is bringing, each page. A state
// machine without I/O.
//
// Nothing is ever released. A host that is named and turns out not to have the page is replaced by
// whoever found that out, and the generation lets only the first of them succeed.
class Index {
 public:
  using Host = uint16_t;  // from 1
  struct Entry {
    Host holder = 0;
    uint16_t generation = 0;
    bool operator==(const Entry&) const = default;
  };

  // Who has the page; or nothing, if it is now the claimant's to bring. A claimant can be told that
  // it has the page itself, as when it has lost its disk, and should then ask its mirror.
  std::optional<Entry> claim(page::Name name, Host claimant, std::optional<Entry> failed = {});

  // For filling a shard. A stored page is a better answer than one that a guest may overwrite.
  void announce(page::Name name, Host holder, bool stored);
  void drop(size_t shard);

  void prefetch(page::Name name) const { entries_.prefetch(name); }

 private:
  ByName<Entry> entries_;
};

}  // namespace gangway::dedup
