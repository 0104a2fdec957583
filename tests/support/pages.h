#pragma once

#include <algorithm>
#include <random>

#include "page/digest.h"

namespace gangway {

// A page that does not compress, and that equals no page of another number. Number 0 is all zeros.
inline std::string page_numbered(uint64_t number) {
  std::string page(kPageSize, '\0');
  std::mt19937_64 random(number);
  for (size_t at = 0; number != 0 && at < kPageSize; at += sizeof(uint64_t)) {
    store_at(reinterpret_cast<uint8_t*>(&page[at]), random());
  }
  return page;
}

inline std::string pages_from(uint64_t first, size_t count) {
  std::string pages;
  for (size_t i = 0; i < count; ++i) pages += page_numbered(first + i);
  return pages;
}

// Pages that pass for machine code. Those of one number differ only in a few words, which depend on
// the address that they were relocated to.
inline std::string code_from(uint64_t first, size_t count, uint32_t address) {
  std::string pages = pages_from(first, count);
  for (size_t at = 0; at < pages.size(); at += 64) pages.replace(at, 2, "\x48\x8b");
  for (size_t at = 4; at < pages.size(); at += 512) {
    store_at(reinterpret_cast<uint8_t*>(&pages[at]), address);
  }
  return pages;
}

inline std::string zero_pages(size_t count) { return std::string(count * kPageSize, '\0'); }

// Compare this with nothing, rather than the two with each other, so that a failure can be read.
inline std::vector<PageNumber> differing_pages(std::string_view a, std::string_view b) {
  std::vector<PageNumber> pages;
  for (size_t at = 0; at < std::max(a.size(), b.size()); at += kPageSize) {
    if (at >= std::min(a.size(), b.size()) || a.substr(at, kPageSize) != b.substr(at, kPageSize)) {
      pages.push_back(at / kPageSize);
    }
  }
  return pages;
}

}  // namespace gangway
