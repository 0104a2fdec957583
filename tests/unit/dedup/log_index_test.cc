#include "dedup/log_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace gangway::dedup {
namespace {

TEST(LogIndex, FindsTheLatestPlaceOfEachPageEvenWhenAskedInTheStoredOrder) {
  constexpr page::Fingerprint kPages = 64;
  std::mt19937 random(1);
  LogIndex index(nullptr);
  std::map<page::Fingerprint, vault::Location> expected;
  for (uint64_t step = 1; step < 2000; ++step) {
    const page::Fingerprint first = random() % (kPages - 4);
    if (step % 500 == 0) {
      index.erase_all();
      expected.clear();
    } else if (random() % 4 == 0) {
      index.erase(first);
      expected.erase(first);
    } else if (const auto entry = index.find(first); entry && random() % 4 == 0) {
      const vault::Extent dropped = index.drop(entry->frame);
      std::erase_if(expected, [&](const auto& page) { return page.second.frame() == dropped; });
    } else {
      const auto extent = vault::Extent::at(step * vault::kBlockSize, vault::kBlockSize);
      index.add(extent, vault::Kind::kPages, share_fingerprints({first, first + 1, first + 2}));
      for (size_t slot = 0; slot < 3; ++slot)
        expected[first + slot] = vault::Location::in(extent, slot);
    }
    for (page::Fingerprint page = 0; page < kPages; ++page) {
      const auto entry = index.find(page);
      ASSERT_EQ(entry.has_value(), expected.contains(page)) << step;
      ASSERT_TRUE(!entry || index.location(*entry) == expected[page]) << step;
    }
  }
}

}  // namespace
}  // namespace gangway::dedup
