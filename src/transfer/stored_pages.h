#pragma once

#include <map>
#include <set>

#include "replication/image_builder.h"
#include "transfer/page_sink.h"

namespace gangway::transfer {

// Stands in for a sink whose memory has been lost, and reads some of its pages from the vault. The
// replies that are on their way can then still be decoded, and need not cross the core again.
class StoredPages final : public PageSink {
 public:
  explicit StoredPages(const PageSink& sink) : sink_(sink) {}

  Task<> load(const replication::ImageBuilder& image, const std::set<PageNumber>& pages) {
    for (const PageNumber page : pages) {
      co_await image.read(page, pages_.try_emplace(page).first->second);
    }
  }

  std::string_view isolated_tenant() const override { return sink_.isolated_tenant(); }
  const page::DigestTable& table() const override { return sink_.table(); }
  void write(std::span<const PageNumber>, Bytes, std::span<const page::Hashes>) override {
    GANGWAY_CHECK(false);
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    for (size_t i = 0; i < pages.size(); ++i) {
      page::copy_page(pages_.at(pages[i]), page::page_at(into, i));
    }
  }
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override { return nullptr; }

 private:
  const PageSink& sink_;
  std::map<PageNumber, std::array<uint8_t, kPageSize>> pages_;
};

}  // namespace gangway::transfer
