#include "page/table.h"

#include <algorithm>

namespace gangway::page {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

Digest hash_of(std::span<const Digest> digests) {
  return sha256({reinterpret_cast<const uint8_t*>(digests.data()), digests.size_bytes()});
}

// A core reads several pages side by side much faster than one after another, since the processor
// looks ahead only within a page. So each page of one group fetches a strip of all of the next.
void read_ahead(Bytes memory, size_t page) {
  constexpr size_t kGroup = 8;
  constexpr size_t kStrip = kPageSize / kGroup;
  constexpr size_t kLine = 64;
  const size_t next_group = (page / kGroup + 1) * kGroup * kPageSize;
  if (next_group + kGroup * kPageSize > memory.size()) return;
  const uint8_t* strip = &memory[next_group + page % kGroup * kStrip];
  for (size_t line = 0; line < kStrip; line += kLine) {
    for (size_t i = 0; i < kGroup; ++i) __builtin_prefetch(strip + i * kPageSize + line, 0, 2);
  }
}

}  // namespace

std::vector<PageNumber> members_of(const PageSet& set) {
  std::vector<PageNumber> pages;
  for (size_t at = set.find_first(); at != PageSet::npos; at = set.find_next(at)) {
    pages.push_back(at);
  }
  return pages;
}

Table::Table(size_t pages)
    : digests_(pages),
      tags_(pages),
      branches_((pages + kPagesInBranch - 1) / kPagesInBranch),
      branch_current_(branches_.size()) {}

Tag Table::tag(PageNumber page) const {
  return {tags_[page][0].load(kRelaxed), tags_[page][1].load(kRelaxed)};
}

bool Table::is_zero(PageNumber begin, PageNumber end) const {
  while (begin < end && tag(begin) == Tag{}) ++begin;
  return begin == end;
}

void Table::set(PageNumber page, const Hashes& hashes) {
  digests_[page] = hashes.digest;
  tags_[page][0].store(hashes.tag.low, kRelaxed);
  tags_[page][1].store(hashes.tag.high, kRelaxed);
  branch_current_[page / kPagesInBranch].store(false, kRelaxed);
}

Digest Table::check(std::span<const PageNumber> pages) const {
  std::vector<Digest> chosen;
  chosen.reserve(pages.size());
  for (const PageNumber page : pages) chosen.push_back(digests_[page]);
  return hash_of(chosen);
}

Task<Digest> Table::root(Bytes device_state, Priority priority) {
  const auto refresh = [&](size_t begin, size_t end) {
    for (size_t branch = begin; branch < end; ++branch) {
      if (branch_current_[branch].exchange(true, kRelaxed)) continue;
      const size_t first = branch * kPagesInBranch;
      branches_[branch] =
          hash_of(std::span(digests_).subspan(first, std::min(kPagesInBranch, size() - first)));
    }
  };
  co_await compute().for_slices(branches_.size(), 1024, refresh, priority);
  co_return co_await compute().run(
      [&] { return hash_of(std::array{hash_of(branches_), sha256(device_state)}); }, priority);
}

Task<std::vector<PageNumber>> Table::sweep(MutableBytes memory, Priority priority,
                                           Sweep how) const {
  const size_t first = std::min(how.first_stretch * kPagesInStretch, size());
  const size_t count = std::min(std::min(how.stretches, size()) * kPagesInStretch, size() - first);
  std::mutex mutex;
  std::vector<PageNumber> different;
  const auto compare = [&](size_t from, size_t to) {
    const size_t begin = first + from;
    const size_t end = first + to;
    if (how.before_stretch) how.before_stretch();
    if (how.is_hole && is_zero(begin, end) && how.is_hole(begin, end)) return;
    for (PageNumber page = begin; page < end; ++page) {
      read_ahead(memory.first(end * kPageSize), page);
      if (tag_of(page_at(memory, page).data()) == tag(page)) continue;
      const std::lock_guard lock(mutex);
      different.push_back(page);
    }
  };
  co_await sweeping().for_slices(count, kPagesInStretch, compare, priority);
  std::ranges::sort(different);
  co_return different;
}

}  // namespace gangway::page
