#include "guest/tracking/filled_chunks.h"

namespace gangway::guest {

std::vector<PageRange> FilledChunks::after(const page::PageSet& arrived) {
  constexpr size_t kPagesInChunk = page::DigestTable::kPagesInChunk;
  arrived_ += arrived.count();
  for (size_t page = arrived.find_first(); page != page::PageSet::npos;) {
    const size_t first = page - page % kPagesInChunk;
    filling_[first] = arrived_;
    page = arrived.find_from(first + kPagesInChunk);
  }
  std::vector<PageRange> filled;
  std::erase_if(filling_, [&](const auto& chunk) {
    const auto [first, arrived_then] = chunk;
    const PageNumber end = std::min(first + kPagesInChunk, arrived.size());
    if (arrived_ < arrived_then + pages_behind_ ||
        in_offers_.find_from(first, end) != page::PageSet::npos) {
      return false;
    }
    filled.push_back({first, end});
    return true;
  });
  return filled;
}

}  // namespace gangway::guest
