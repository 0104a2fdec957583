#include "move/early_pages.h"

namespace gangway::move {

bool EarlyPages::keep(std::span<const PageNumber> pages, Bytes bytes,
                      std::span<const page::Hashes> hashes) {
  if (has_passed_on_) return false;
  for (size_t i = 0; i < pages.size(); ++i) table_->set(pages[i], hashes[i]);
  std::unique_lock lock(mutex_);
  vault::Arena::Piece copy;
  if (const auto arena = arena_) {
    lock.unlock();
    copy = arena->copy(bytes);
    lock.lock();
  }
  for (size_t i = 0; i < pages.size(); ++i) {
    kept_.erase(pages[i]);
    if (!memory_)
      kept_[pages[i]] = {{copy.slab, copy.bytes.subspan(i * kPageSize, kPageSize)}, hashes[i]};
  }
  return !memory_;
}

Task<> EarlyPages::pass_on(std::shared_ptr<guest::LocalGuest> to,
                           std::shared_ptr<ResidentMemory> memory) {
  *std::exchange(early_pin_, nullptr) = to;
  {
    const std::lock_guard lock(mutex_);
    memory_ = std::move(memory);
    arena_.reset();
  }
  return [](std::shared_ptr<EarlyPages> self, std::shared_ptr<guest::LocalGuest> to) -> Task<> {
    while (co_await populating().run([&] { return self->pass_some_on(*to); })) continue;
    self->has_passed_on_ = true;
  }(shared_from_this(), std::move(to));
}

// It writes under the lock, so that it cannot overwrite a newer version of a page.
bool EarlyPages::pass_some_on(guest::LocalGuest& to) {
  constexpr size_t kPagesAtOnce = 256;
  const Buffer bytes(kPagesAtOnce * kPageSize);
  std::vector<PageNumber> pages;
  std::vector<page::Hashes> hashes;
  const std::lock_guard lock(mutex_);
  for (auto each = kept_.begin(); each != kept_.end() && pages.size() < kPagesAtOnce;
       each = kept_.erase(each)) {
    std::ranges::copy(each->second.content.bytes,
                      page::page_at(bytes.span(), pages.size()).begin());
    pages.push_back(each->first);
    hashes.push_back(each->second.hashes);
  }
  if (!pages.empty()) to.place(pages, bytes.span().first(pages.size() * kPageSize), hashes);
  return !kept_.empty();
}

void EarlyPages::close() {
  table_.reset();
  early_pin_.reset();
  const std::lock_guard lock(mutex_);
  kept_.clear();
  arena_.reset();
}

Task<> EarlyPages::visit_hashes(Visitor visit) {
  if (memory_) co_await memory_->visit_hashes(std::move(visit));
}

std::shared_ptr<const void> EarlyPages::pin() const {
  return memory_ ? memory_->pin() : early_pin_;
}

void EarlyPages::read(std::span<const PageNumber> pages, MutableBytes into) const {
  if (has_passed_on_) return memory_->read(pages, into);
  const std::shared_lock lock(mutex_);
  if (memory_) memory_->read(pages, into);
  for (size_t i = 0; i < pages.size(); ++i) {
    const MutableBytes to = page::page_at(into, i);
    if (const auto found = kept_.find(pages[i]); found != kept_.end()) {
      std::ranges::copy(found->second.content.bytes, to.begin());
    } else if (!memory_) {
      std::ranges::fill(to, 0);
    }
  }
}

}  // namespace gangway::move
