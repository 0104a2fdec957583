#pragma once

#include <atomic>
#include <boost/dynamic_bitset.hpp>
#include <vector>

#include "base/pool.h"
#include "page/digest.h"

namespace gangway::page {

// A set of one guest's pages, in which the next member is found a word at a time.
using PageSet = boost::dynamic_bitset<uint64_t>;
std::vector<PageNumber> members_of(const PageSet& set);

// The hashes of every page of one guest, as last taken. It starts as that of a guest of zeros.
//
// Threads may set different pages at once, and may read any tag meanwhile: one that is caught
// half-written matches no page.
class DigestTable {
 public:
  static constexpr size_t kPagesInChunk = 512;  // a huge page

  // A sparse table takes memory only near the pages that are set, at the cost of a fault for each.
  enum class Density { kFull, kSparse };
  explicit DigestTable(size_t pages, Density density = Density::kFull);

  size_t size() const { return digests_.size(); }
  const Digest& digest(PageNumber page) const { return digests_[page]; }
  Tag tag(PageNumber page) const;
  bool is_zero(PageNumber begin, PageNumber end) const;
  void set(PageNumber page, const Hashes& hashes);
  // Adds to `pages` those that have been set since the last call.
  void take_changed(PageSet& pages);

  // SHA-256 over those pages' digests, by which two hosts see whether they agree on them.
  Digest check(std::span<const PageNumber> pages) const;

  // SHA-256 over every digest and the device state. It costs little when little has been set since
  // the last call. Nothing may be set meanwhile.
  Task<Digest> root(Bytes device_state, Priority priority);
  Task<Digest> root_with_digest(Digest of_device_state, Priority priority);

  // Does most of root()'s work ahead of time. Pages may be set meanwhile, but no root be taken.
  Task<> prepare_root(Priority priority);

 private:
  static constexpr size_t kPagesInBranch = 64;

  using SharedTag = std::array<std::atomic<uint64_t>, 2>;

  std::shared_ptr<void> memory_;  // of these two
  std::span<Digest> digests_;
  std::span<SharedTag> tags_;
  std::vector<Digest> branches_;
  std::vector<std::atomic<bool>> branch_current_;
  std::vector<std::atomic<uint64_t>> changed_;  // a bit for each page of each branch
};

// A guest's memory, which may be written at any time, with its hashes.
struct HashedMemory {
  const DigestTable& table;
  std::function<void(std::span<const PageNumber>, MutableBytes into)> read;  // any thread
};

}  // namespace gangway::page
