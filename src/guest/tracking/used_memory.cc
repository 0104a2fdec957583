#include "guest/tracking/used_memory.h"

namespace gangway::guest {
namespace {

constexpr size_t kPagesInChunk = page::DigestTable::kPagesInChunk;
constexpr size_t kPagesInJob = 2 * kGiB / kPageSize;

}  // namespace

Task<UsedMemory> UsedMemory::find(const Memory& memory, const page::DigestTable& table, Pool& pool,
                                  Priority priority) {
  std::vector<std::vector<PageRange>> found(table.size() / kPagesInJob + 1);
  const auto look = [&](size_t begin, size_t end) {
    std::vector<PageRange>& chunks = found[begin / kPagesInJob];
    for (PageNumber hashed = table.next_nonzero(begin, end); begin < end;) {
      if (hashed < begin) hashed = table.next_nonzero(begin, end);
      const PageNumber zeros_end = hashed == end ? end : hashed - hashed % kPagesInChunk;
      const size_t used =
          begin < zeros_end ? memory.end_of_hole({PageNumber(begin), zeros_end}) : begin;
      if (used == end) break;
      const size_t first = used - used % kPagesInChunk;
      begin = std::min(first + kPagesInChunk, end);
      chunks.push_back({PageNumber(first), PageNumber(begin)});
    }
  };
  co_await pool.for_slices(table.size(), kPagesInJob, look, priority);
  UsedMemory used;
  used.memory_pages_ = table.size();
  for (const auto& chunks : found) std::ranges::copy(chunks, std::back_inserter(used.chunks_));
  co_return used;
}

size_t UsedMemory::pages() const {
  if (chunks_.empty()) return 0;
  return (chunks_.size() - 1) * kPagesInChunk + chunks_.back().end - chunks_.back().begin;
}

PageNumber UsedMemory::page(size_t i) const {
  return chunks_[i / kPagesInChunk].begin + i % kPagesInChunk;
}

page::PageSet UsedMemory::as_set() const {
  page::PageSet set(memory_pages_);
  for (const PageRange& chunk : chunks_) set.set(chunk.begin, chunk.end - chunk.begin, true);
  return set;
}

}  // namespace gangway::guest
