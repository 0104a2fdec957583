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
  const auto used = co_await guest::UsedMemory::find(guest_->memory(), table_, compute());
  for (size_t first = 0; first < used.pages() && is_wanted(); first += kPagesInStep) {
    std::vector<PageNumber> step(std::min(kPagesInStep, used.pages() - first));
    for (size_t i = 0; i < step.size(); ++i) step[i] = used.page(first + i);
    co_await compute().run([&] {
      guest::ReadBuffer copies;
      for (size_t at = 0; at < step.size(); at += kPagesInRead) {
        const auto pages = std::span(step).subspan(at, std::min(kPagesInRead, step.size() - at));
        read(pages, copies);
        for (size_t i = 0; i < pages.size(); ++i)
          first_tags_[pages[i]] = page::tag_of(page::page_at(copies, i).data()).low;
      }
    });
    for (const PageNumber page : step) {
      if (first_tags_[page] == 0) continue;
      ++nonzero_;
      stale_.set(page, !guest_->tracker().is_hot(page));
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
