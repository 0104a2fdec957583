#pragma once

#include "page/lazy_array.h"
#include "vault/page_reader.h"

namespace gangway::vault {

// Says where each page of one guest is stored, and so what a patch of it can go on. Threads may
// read the entries of pages that nobody is setting.
class PageMap {
 public:
  explicit PageMap(size_t pages) : locations_(pages), depths_(pages) {}

  std::span<const Location> locations() const { return locations_.span(); }

  // How to store new content for a page, which differs in these blocks from what is set now.
  Patch patch_for(PageNumber page, page::BlockMask blocks) const {
    const Location base = locations_[page];
    if (!base || blocks == page::kAllBlocks || depths_[page] >= kMaxPatchesOnPage) return {};
    return {base, blocks};
  }
  void set(PageNumber page, Location location, const Patch& patch = {}) {
    locations_[page] = location;
    depths_[page] = patch.base ? depths_[page] + 1 : 0;
  }

 private:
  page::LazyArray<Location> locations_;
  page::LazyArray<uint8_t> depths_;  // how many patches lie on each page's base
};

}  // namespace gangway::vault
