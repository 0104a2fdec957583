#pragma once

#include <algorithm>
#include <map>

#include "base/units.h"

namespace gangway {

// Amounts of memory, by the size of their pages. A host reserves its huge pages in advance, so a
// guest can use only the pools that it was started with.
struct PagePools {
  std::map<uint64_t, int64_t> bytes;

  int64_t of(uint64_t page_bytes) const {
    const auto found = bytes.find(page_bytes);
    return found == bytes.end() ? 0 : found->second;
  }
  int64_t total() const {
    int64_t sum = 0;
    for (const auto& [page_bytes, amount] : bytes) sum += amount;
    return sum;
  }
  void add(const PagePools& other, int sign) {
    for (const auto& [page_bytes, amount] : other.bytes) bytes[page_bytes] += sign * amount;
  }

  // These two are for a host's free pools, and guests with that much memory, of which a part is
  // `huge`. A host without huge pages lists no pool, not even that of ordinary pages.
  bool has_room_for(int64_t memory, const PagePools& huge) const {
    if (bytes.empty()) return huge.total() == 0;
    const auto fits = [&](const auto& part) { return of(part.first) >= part.second; };
    return std::ranges::all_of(huge.bytes, fits) &&
           std::max<int64_t>(of(kPageSize), 0) >= memory - huge.total();
  }
  void take(int64_t memory, const PagePools& huge, int sign = 1) {
    if (bytes.empty()) return;
    add(huge, -sign);
    bytes[kPageSize] -= sign * (memory - huge.total());
  }
};

}  // namespace gangway
