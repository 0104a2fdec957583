#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dedup/by_fingerprint.h"

namespace gangway::dedup {

// For each shard, an index in `hosts`. No host gets much more than its part, and few shards move
// when a host comes or goes.
std::vector<uint16_t> assign_shards(const std::vector<std::string>& hosts);

// A dedup server's shards of one gang's index. It says which host has each page, or is pulling it.
// A state machine without I/O, which the loop and its workers may call at once.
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

  // Returns for each page the host that has it, or nothing if the claimant must now pull it. The
  // answer can be the claimant itself, for example if it has lost its disk. It should then ask its
  // mirror. `failed` is empty, or has an entry for each page. A page that is not listed here is
  // looked up in `residents`, unless its holder has failed.
  std::vector<std::optional<Entry>> claim(std::span<const page::Fingerprint> fingerprints,
                                          Host claimant, std::span<const Entry> failed = {},
                                          Index* residents = nullptr);

  // Adds pages while a shard is being rebuilt. A stored page replaces one that is only in a guest,
  // since the guest may overwrite that.
  void announce(std::span<const page::Fingerprint> fingerprints, Host holder, bool stored);
  // For the index of the rack's running guests, which takes no claims. Each round of announcements
  // replaces the last. It takes no new entries while memory is short.
  void announce_in_round(std::span<const page::Fingerprint> fingerprints, Host holder,
                         uint16_t round);
  Task<> drop_rounds_before(uint16_t round);  // loop only
  void drop(size_t shard);
  // At most, for the pages that were claimed or stored. A running guest's are left out.
  uint64_t memory_of_arrivals();

 private:
  using Table = ByFingerprint<Entry>;

  Table entries_;
  std::vector<uint32_t> arrivals_ = std::vector<uint32_t>(kShards);  // each goes with its shard
};

}  // namespace gangway::dedup
