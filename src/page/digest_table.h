#pragma once

#include <atomic>
#include <vector>

#include "base/pool.h"
#include "page/digest.h"
#include "page/lazy_array.h"
#include "page/page_set.h"

namespace gangway::page {

// The hashes of every page of one guest, as last taken. It starts as that of a guest of zeros, and
// takes memory and time only near the pages that have been set.
//
// Threads may set different pages at once, and may read any tag meanwhile: one that is caught
// half-written matches no page.
class DigestTable {
 public:
  static constexpr size_t kPagesInChunk = 512;  // a huge page

  explicit DigestTable(size_t pages);

  size_t size() const { return digests_.size(); }
  const Digest& digest(PageNumber page) const { return is_nonzero(page) ? digests_[page] : kZero; }
  Tag tag(PageNumber page) const;
  // The first page from `begin` on whose hashes are not those of zeros, or `end`.
  PageNumber next_nonzero(PageNumber begin, PageNumber end) const;
  PageNumber next_nonzero(PageNumber begin) const { return next_nonzero(begin, size()); }
  bool is_zero(PageNumber begin, PageNumber end) const { return next_nonzero(begin, end) == end; }
  void set(PageNumber page, const Hashes& hashes);
  // Adds to `pages` those that have been set since the last call.
  void take_changed(PageSet& pages);

  // SHA-256 over those pages' digests, by which two hosts see whether they agree on them.
  Digest check(std::span<const PageNumber> pages) const;

  // The top of a SHA-256 tree over the size, every digest and the device state. It costs little
  // when little has been set since the last call. Nothing may be set meanwhile.
  Task<Digest> root(Bytes device_state, Priority priority);
  Task<Digest> root_with_digest(Digest of_device_state, Priority priority);
  // Whether this is its root. Records from before protocol 9 have another form, which counts too.
  Task<bool> has_stored_root(std::string stored, Digest of_device_state);

  // Does most of root()'s work ahead of time. Pages may be set meanwhile, but no root be taken.
  Task<> prepare_root(Priority priority);

 private:
  static constexpr size_t kPagesInBranch = 64;  // the bits of a word
  static constexpr size_t kBranchesInLimb = 512;
  static constexpr size_t kPagesInLimb = kBranchesInLimb * kPagesInBranch;
  static constexpr Digest kZero{};  // also of a branch or a limb of zeros

  using SharedTag = std::array<std::atomic<uint64_t>, 2>;
  struct Branch {
    std::atomic<uint64_t> nonzero;  // a bit for each page
    std::atomic<uint64_t> changed;
    std::atomic<bool> is_outdated;  // its digest
  };
  // Each flag says that one of its branches may be so.
  struct Limb {
    std::atomic<bool> is_nonzero;
    std::atomic<bool> has_changed;
    std::atomic<bool> is_outdated;
    Digest digest;
  };

  bool is_nonzero(PageNumber page) const {
    return (branches_[page / kPagesInBranch].nonzero >> page % kPagesInBranch & 1) != 0;
  }
  std::pair<size_t, size_t> branches_of(size_t limb) const;
  Digest hash_branch(size_t branch) const;
  Digest flat_top() const;

  LazyArray<Digest> digests_;
  LazyArray<SharedTag> tags_;
  LazyArray<Branch> branches_;
  LazyArray<Digest> branch_digests_;
  std::vector<Limb> limbs_;
};

// A guest's memory, which may be written at any time, with its hashes.
struct HashedMemory {
  const DigestTable& table;
  std::function<void(std::span<const PageNumber>, MutableBytes into)> read;  // any thread
};

}  // namespace gangway::page
