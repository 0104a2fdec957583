#include "agent/staging/still_pages.h"

namespace gangway::agent {

using guest::kPagesInRead;

StillPages::StillPages(std::shared_ptr<guest::LocalGuest> local_guest)
    : guest_(std::move(local_guest)),
      first_tags_(guest_->pages()),
      table_(guest_->pages()),
      stale_(guest_->pages()) {}

Task<> StillPages::look(std::function<bool()> is_wanted) {
  constexpr size_t kPagesInStep = 32 * kMiB / kPageSize;
  const auto range_from = [&](size_t begin, size_t most) {
    return guest::PageRange{PageNumber(begin), PageNumber(std::min(begin + most, table_.size()))};
  };
  for (size_t first = 0; first < table_.size() && is_wanted(); first += kPagesInStep) {
    const guest::PageRange step = range_from(first, kPagesInStep);
    co_await compute().run([&] {
      guest::ReadBuffer copies;
      for (size_t at = step.begin; at < step.end; at += kPagesInRead) {
        const std::vector<PageNumber> pages = numbers_in(range_from(at, kPagesInRead));
        read(pages, copies);
        for (size_t i = 0; i < pages.size(); ++i)
          first_tags_[pages[i]] = page::tag_of(page::page_at(copies, i).data()).low;
      }
    });
    for (PageNumber page = step.begin; page < step.end; ++page) {
      if (first_tags_[page] == 0) continue;
      ++nonzero_;
      stale_[page] = !guest_->tracker().is_hot(page);
      changed_ += !stale_[page];
    }
  }
}

Task<std::vector<PageNumber>> StillPages::rehash(std::span<const PageNumber> pages,
                                                 Priority priority) {
  if (guest_->retired()) throw Error(Error::kNotFound, "the guest has left this host");
  const auto hash = [&](size_t begin, size_t end) {
    guest::ReadBuffer copies;
    read(pages.subspan(begin, end - begin), copies);
    const auto hashes = page::hash_pages(Bytes(copies).first((end - begin) * kPageSize));
    for (size_t i = begin; i < end; ++i) {
      if (hashes[i - begin].tag.low == first_tags_[pages[i]])
        table_.set(pages[i], hashes[i - begin]);
    }
  };
  co_await compute().for_slices(pages.size(), kPagesInRead, hash, priority);
  std::vector<PageNumber> still;
  for (const PageNumber page : pages) {
    stale_.reset(page);
    if (!table_.digest(page).is_zero()) still.push_back(page);
  }
  changed_ += pages.size() - still.size();
  co_return still;
}

void StillPages::read(std::span<const PageNumber> pages, MutableBytes into) const {
  guest::read_resident(guest_->memory(), pages, into);
}

}  // namespace gangway::agent
