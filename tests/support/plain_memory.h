#pragma once

#include "guest/memory.h"
#include "page/digest.h"

namespace gangway::guest {

// A guest's memory that lies in this process.
class PlainMemory : public Memory {
 public:
  virtual MutableBytes bytes() const = 0;

  size_t pages() const final { return bytes().size() / kPageSize; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    copy_live_pages(pages, into);
  }
  void write(std::span<const PageNumber> pages, Bytes from) override {
    for (size_t i = 0; i < pages.size(); ++i) {
      page::copy_page(from.subspan(i * kPageSize), page::page_at(bytes(), pages[i]));
    }
  }

 private:
  // The guest may be writing to them. Named in tests/races.supp.
  void copy_live_pages(std::span<const PageNumber> pages, MutableBytes into) const {
    for (size_t i = 0; i < pages.size(); ++i) {
      page::copy_page(page::page_at(bytes(), pages[i]), page::page_at(into, i));
    }
  }
};

}  // namespace gangway::guest
