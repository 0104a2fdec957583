#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "base/workers.h"
#include "page/digest.h"

namespace gangway::dedup {

// A rack's index is split by fingerprint into shards, which are assigned to its live hosts.
constexpr size_t kShards = 1024;
inline size_t shard_of(page::Fingerprint fingerprint) { return fingerprint % kShards; }

// A table by fingerprint that can be listed or dropped a shard at a time, and never grows in one
// long step. The loop and its workers may call at once. A thread of lower priority would keep them
// waiting whenever it lost its core.
template <typename Value>
class ByFingerprint {
 public:
  using Shard = absl::flat_hash_map<page::Fingerprint, Value>;

  // Calls visit(k, shard) for each `fingerprints[k]`, while no other thread has its shard. Equal
  // fingerprints keep their order.
  //
  // Nearly every entry misses the cache. So it takes each lock once, and fetches all entries under
  // that lock together.
  void visit(std::span<const page::Fingerprint> fingerprints, const auto& visit) {
    std::array<uint32_t, kLocks + 1> starts{};
    for (const page::Fingerprint each : fingerprints) ++starts[lock_of(each) + 1];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    std::vector<uint32_t> by_lock(fingerprints.size());
    auto next = starts;
    for (uint32_t k = 0; k < fingerprints.size(); ++k)
      by_lock[next[lock_of(fingerprints[k])]++] = k;

    // A lock that is taken is left until last.
    std::array<bool, kLocks> is_done{};
    for (const bool may_wait : {false, true}) {
      for (size_t number = 0; number < kLocks; ++number) {
        const auto some =
            std::span(by_lock).subspan(starts[number], starts[number + 1] - starts[number]);
        if (some.empty() || is_done[number]) continue;
        std::unique_lock lock(locks_[number].mutex, std::try_to_lock);
        if (!lock && !may_wait) continue;
        if (!lock) lock.lock();
        for (const uint32_t k : some) shards_[shard_of(fingerprints[k])].prefetch(fingerprints[k]);
        for (const uint32_t k : some) visit(k, shards_[shard_of(fingerprints[k])]);
        is_done[number] = true;
      }
    }
  }

  // Calls visit(shard), while no other thread has it.
  void visit_shard(size_t number, const auto& visit) {
    const std::lock_guard lock(locks_[number % kLocks].mutex);
    visit(shards_[number]);
  }

  // Erases the entries whose values meet the condition, in short jobs on the workers. Loop only.
  Task<> erase_if(auto condition) {
    for (size_t number = 0; number < kShards; ++number) {
      size_t size = 0;
      visit_shard(number, [&](const Shard& shard) { size = shard.size(); });
      co_await on_a_worker(size, [&] {
        visit_shard(number, [&](Shard& shard) {
          absl::erase_if(shard, [&](const auto& entry) { return condition(entry.second); });
        });
      });
    }
  }

 private:
  static constexpr size_t kLocks = 16;
  struct alignas(64) Lock {
    std::mutex mutex;
  };
  static size_t lock_of(page::Fingerprint fingerprint) { return shard_of(fingerprint) % kLocks; }

  std::vector<Lock> locks_{kLocks};
  std::vector<Shard> shards_{kShards};
};

}  // namespace gangway::dedup
