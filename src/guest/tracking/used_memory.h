#pragma once

#include "guest/memory.h"
#include "page/digest_table.h"

namespace gangway::guest {

// The chunks of a guest's memory that are in use. All other pages were holes when it looked, and
// have the hashes of zeros. Whatever goes through a whole guest goes through these alone, so that
// it takes no longer for memory that was never touched.
class UsedMemory {
 public:
  // It reads no page. Loop only.
  static Task<UsedMemory> find(const Memory& memory, const page::DigestTable& table, Pool& pool,
                               Priority priority = Priority::kNormal);

  // In order. Only the last chunk of a memory can be short.
  const std::vector<PageRange>& chunks() const { return chunks_; }
  size_t pages() const;
  PageNumber page(size_t i) const;  // the i-th of its pages
  page::PageSet as_set() const;

 private:
  UsedMemory() = default;

  size_t memory_pages_ = 0;
  std::vector<PageRange> chunks_;
};

}  // namespace gangway::guest
