#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "page/digest.h"

namespace gangway::dedup {

// A rack's index is split by name into shares, which are dealt to its live hosts.
constexpr size_t kShares = 1024;
inline size_t share_of(page::Name name) { return name % kShares; }

// For each share, an index in `hosts`. No host gets much more than its part, and few shares move
// when a host comes or goes.
std::vector<uint16_t> deal_shares(const std::vector<std::string>& hosts);

// A table by name that can be listed or dropped a share at a time, and never grows in one long
// step.
template <typename Value>
class ByName {
 public:
  using Share = absl::flat_hash_map<page::Name, Value>;

  Share& share(size_t number) { return shares_[number]; }
  Value& operator[](page::Name name) { return shares_[share_of(name)][name]; }
  Value* find(page::Name name) {
    Share& share = shares_[share_of(name)];
    const auto found = share.find(name);
    return found == share.end() ? nullptr : &found->second;
  }
  void erase(page::Name name) { shares_[share_of(name)].erase(name); }
  void prefetch(page::Name name) const { shares_[share_of(name)].prefetch(name); }

 private:
  std::vector<Share> shares_{kShares};
};

// A dedup server's shares of one gang's index: which host has, or is bringing, each page. A state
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

  // For filling a share. A stored page is a better answer than one that a guest may overwrite.
  void announce(page::Name name, Host holder, bool stored);
  void drop(size_t share);

  void prefetch(page::Name name) const { entries_.prefetch(name); }

 private:
  ByName<Entry> entries_;
};

}  // namespace gangway::dedup
