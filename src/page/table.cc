#include "page/table.h"

#include <algorithm>

namespace gangway::page {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

Digest hash_of(std::span<const Digest> digests) {
  return sha256({reinterpret_cast<const uint8_t*>(digests.data()), digests.size_bytes()});
}

}  // namespace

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
                                           HoleTest is_hole) const {
  std::mutex mutex;
  std::vector<PageNumber> different;
  const auto compare = [&](size_t begin, size_t end) {
    if (is_hole && is_zero(begin, end) && is_hole(begin, end)) return;
    for (PageNumber page = begin; page < end; ++page) {
      if (tag_of(page_at(memory, page).data()) == tag(page)) continue;
      const std::lock_guard lock(mutex);
      different.push_back(page);
    }
  };
  co_await compute().for_slices(size(), kPagesInStretch, compare, priority);
  std::ranges::sort(different);
  co_return different;
}

}  // namespace gangway::page
