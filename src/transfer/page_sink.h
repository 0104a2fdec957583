#pragma once

#include "dedup/resident_memory.h"

namespace gangway::dedup {
class StagedGuest;
}

namespace gangway::transfer {

// The memory that a PageReceiver fills. It starts as all zeros. Every call takes a batch, so the
// memory may be another process's. Loop only, except where it says otherwise.
class PageSink {
 public:
  virtual ~PageSink() = default;

  // Empty if its pages may be shared with other tenants.
  virtual std::string_view isolated_tenant() const = 0;
  // Its image uses only frames that were written for this tenant.
  virtual std::string_view tenant() const { return isolated_tenant(); }
  // The hashes of what has been written. Any thread may read those of pages that it alone writes.
  virtual const page::DigestTable& table() const = 0;

  // Writes consecutive pages of `bytes` to these places, and notes their hashes in the table. Any
  // thread, for different pages.
  virtual void write(std::span<const PageNumber> pages, Bytes bytes,
                     std::span<const page::Hashes> hashes) = 0;
  // Copies what was written before, as the base of deltas. It need not be right. Any thread.
  virtual void read(std::span<const PageNumber> pages, MutableBytes into) const = 0;
  // As read(), for these pages. A sink without memory gets them from elsewhere first.
  using Reader = decltype(page::HashedMemory::read);
  virtual Task<Reader> reader_of(std::span<const PageNumber> /*bases*/) const {
    co_return std::bind_front(&PageSink::read, this);
  }
  // Whether its memory has been lost, so that read() gives nothing of use.
  virtual bool has_failed() const { return false; }

  // The same memory as a place from which other transfers may copy. Null if it cannot be read.
  virtual std::shared_ptr<dedup::ResidentMemory> as_resident() const = 0;
  // Whose pages these are, if they are only being staged.
  virtual std::shared_ptr<dedup::StagedGuest> as_staged() const { return nullptr; }
};

}  // namespace gangway::transfer
