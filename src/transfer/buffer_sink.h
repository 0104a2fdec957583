#pragma once

#include "transfer/page_sink.h"

namespace gangway::transfer {

// A few pages in this process, which belong to no guest's memory.
class BufferSink : public PageSink {
 public:
  BufferSink(std::string_view isolated_tenant, size_t pages)
      : isolated_tenant_(isolated_tenant), table_(pages), bytes_(pages * kPageSize) {
    std::ranges::fill(bytes_.span(), 0);
  }

  const Buffer& bytes() const { return bytes_; }

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  const page::DigestTable& table() const override { return table_; }
  void write(std::span<const PageNumber> pages, Bytes from,
             std::span<const page::Hashes> hashes) override {
    for (size_t i = 0; i < pages.size(); ++i) {
      page::copy_page(from.subspan(i * kPageSize), page::page_at(bytes_.span(), pages[i]));
      table_.set(pages[i], hashes[i]);
    }
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    for (size_t i = 0; i < pages.size(); ++i)
      page::copy_page(page::page_at(bytes_.span(), pages[i]), page::page_at(into, i));
  }
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override { return nullptr; }

 private:
  const std::string isolated_tenant_;
  page::DigestTable table_;
  const Buffer bytes_;
};

}  // namespace gangway::transfer
