#pragma once

#include <optional>
#include <random>
#include <vector>

#include "page/digest.h"

namespace gangway::bench {

// Stands for a page's content: equal pages have equal ids. They are dense within one rack.
using PageId = uint64_t;

// One to one, so that fingerprints never collide, and as evenly spread as real ones.
page::Fingerprint name_of(PageId id);

// The guests that go to one rack, with the mix and the pools of scenarios/standard.toml. Pools grow
// with the guests.
class Fleet {
 public:
  static constexpr size_t kPagesInRun = 32;

  Fleet(size_t guests, size_t pages_per_guest, uint64_t seed);

  size_t guests() const { return guests_; }
  size_t pages_per_guest() const { return runs_per_guest_ * kPagesInRun; }
  PageId pool_pages() const { return pool_runs_ * kPagesInRun; }  // they have the lowest ids
  PageId ids() const { return pool_pages() + guests_ * pages_per_guest(); }

 private:
  friend class Stream;
  struct Taste {
    double share = 0;  // of the guest's memory
    size_t first_run = 0;
    std::vector<float> chances;  // that the guest holds each run of the pool
  };
  struct Kind {
    double zero = 0;
    std::vector<Taste> tastes;
  };

  const size_t guests_;
  const size_t runs_per_guest_;
  const uint64_t seed_;
  size_t pool_runs_ = 0;
  std::vector<Kind> kinds_;
  std::vector<uint8_t> kind_of_guest_;
};

// One guest's pages, in the order of their offers. Every guest walks a pool in the same direction,
// which real ones do not, so that hosts race for the same pages as often as they can.
class Stream {
 public:
  Stream(const Fleet& fleet, size_t guest);

  // The next `most` pages that are not zero, or what is left of them.
  std::vector<PageId> next_offer(size_t most);
  size_t zero_pages() const { return zero_pages_; }  // passed over so far

 private:
  std::optional<size_t> next_run();

  const Fleet& fleet_;
  const Fleet::Kind& kind_;
  const size_t first_private_run_;
  std::mt19937_64 random_;
  std::vector<size_t> cursors_;  // for each taste
  size_t runs_ = 0;
  size_t zero_pages_ = 0;
};

}  // namespace gangway::bench
