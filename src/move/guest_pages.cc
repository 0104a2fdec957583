#include "move/guest_pages.h"

namespace gangway::move {
namespace {

// The guest may be writing to them, so the copies must be checked. Named in tests/races.supp.
void copy_live_pages(MutableBytes memory, std::span<const PageNumber> pages, MutableBytes into) {
  for (size_t i = 0; i < pages.size(); ++i) {
    page::copy_page(page::page_at(memory, pages[i]), page::page_at(into, i));
  }
}

class GuestSource : public transfer::PageSource {
 public:
  explicit GuestSource(std::shared_ptr<guest::Copy> copy) : copy_(std::move(copy)) {}

  std::string_view tenant() const override { return copy_->definition().tenant(); }
  std::string_view isolated_tenant() const override { return copy_->isolated_tenant(); }
  const page::Table& table() const override { return copy_->table(); }
  const page::PageSet& stale() const override { return copy_->stale(); }
  void mark_stale(std::span<const PageNumber> pages) override {
    for (const PageNumber page : pages) copy_->mark_stale(page);
  }
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages,
                                       Priority priority) override {
    return copy_->rehash(pages, compute(), priority);
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    copy_live_pages(copy_->memory(), pages, into);
  }

 private:
  const std::shared_ptr<guest::Copy> copy_;
};

class ResidentGuest : public dedup::ResidentMemory {
 public:
  explicit ResidentGuest(const std::shared_ptr<guest::Copy>& copy)
      : copy_(copy), isolated_tenant_(copy->isolated_tenant()), memory_(copy->memory()) {}

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  Task<> visit_hashes(Visitor visit) override {
    const auto copy = copy_.lock();
    if (!copy || copy->leaving) co_return;
    const Gate::Pass pass = co_await copy->lock();
    co_await visit(copy->table(), copy->stale());
  }
  std::shared_ptr<const void> pin() const override {
    const auto copy = copy_.lock();
    return copy && !copy->retired() ? copy : nullptr;
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    copy_live_pages(memory_, pages, into);
  }

 private:
  const std::weak_ptr<guest::Copy> copy_;
  const std::string isolated_tenant_;
  const MutableBytes memory_;
};

}  // namespace

std::unique_ptr<transfer::PageSource> as_source(std::shared_ptr<guest::Copy> copy) {
  return std::make_unique<GuestSource>(std::move(copy));
}

std::shared_ptr<dedup::ResidentMemory> as_resident(const std::shared_ptr<guest::Copy>& copy) {
  return std::make_shared<ResidentGuest>(copy);
}

void GuestSink::write(std::span<const PageNumber> pages, Bytes bytes,
                      std::span<const page::Hashes> hashes) {
  for (size_t i = 0; i < pages.size(); ++i) {
    copy_->place(pages[i], bytes.subspan(i * kPageSize, kPageSize), hashes[i]);
  }
}

void GuestSink::read(std::span<const PageNumber> pages, MutableBytes into) const {
  copy_live_pages(copy_->memory(), pages, into);
}

std::shared_ptr<dedup::ResidentMemory> GuestSink::as_resident() const {
  return move::as_resident(copy_);
}

}  // namespace gangway::move
