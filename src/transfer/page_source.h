#pragma once

#include "page/digest_table.h"

namespace gangway::transfer {

// The memory that a PageSender sends, with the hashes of its pages. The memory may be written at
// any time. Every call takes a batch, so the memory may be another process's. Loop only, except
// where it says otherwise. move/guest_pages.h makes one from a guest.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // The guest's owner. Guests that name none count as one tenant.
  virtual std::string_view tenant() const = 0;
  // Empty if its pages may be shared with other tenants.
  virtual std::string_view isolated_tenant() const = 0;

  // The hashes as they were last taken. Any thread may read a tag.
  virtual const page::DigestTable& table() const = 0;
  // The pages that may have been written since they were hashed.
  virtual const page::PageSet& stale() const = 0;
  virtual void mark_stale(std::span<const PageNumber> pages) = 0;
  // Hashes these pages (ascending) again, and returns those whose content has changed.
  virtual Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages,
                                               Priority priority) = 0;

  // Copies these pages, as they are now, into consecutive pages of `into`. Any thread.
  virtual void read(std::span<const PageNumber> pages, MutableBytes into) const = 0;
  // As read(), for pages that are to be sent. Returns for each whether its copy has the table's
  // tag.
  virtual std::vector<bool> read_and_check(std::span<const PageNumber> pages,
                                           MutableBytes into) const {
    read(pages, into);
    std::vector<bool> matches(pages.size());
    for (size_t i = 0; i < pages.size(); ++i)
      matches[i] = page::tag_of(page::page_at(into, i).data()) == table().tag(pages[i]);
    return matches;
  }
};

}  // namespace gangway::transfer
