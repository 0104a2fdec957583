#include "move/early_pages.h"

namespace gangway::move {

// A stripe is whole huge pages. The kernel would clear one for each thread that raced to touch it.
void EarlyPages::visit_shards(std::span<const PageNumber> pages, const auto& visit) {
  constexpr size_t kPagesInStripe = 8 * kMiB / kPageSize;
  for (size_t begin = 0, end = 0; begin < pages.size(); begin = end) {
    const size_t stripe = pages[begin] / kPagesInStripe;
    while (end < pages.size() && pages[end] / kPagesInStripe == stripe) ++end;
    visit(stripe % kShards, begin, end);
  }
}

bool EarlyPages::keep(std::span<const PageNumber> pages, Bytes bytes,
                      std::span<const page::Hashes> hashes) {
  if (has_passed_on_) return false;
  for (size_t i = 0; i < pages.size(); ++i) table_->set(pages[i], hashes[i]);
  const std::shared_ptr<vault::Arena> arena = arena_;
  const vault::Arena::Piece copy = arena ? arena->copy(bytes) : vault::Arena::Piece();
  bool keeps = arena != nullptr;
  visit_shards(pages, [&](size_t number, size_t begin, size_t end) {
    Shard& shard = shards_[number];
    const std::lock_guard lock(shard.mutex);
    keeps &= !has_memory_;
    for (size_t i = begin; i < end; ++i) {
      if (keeps) {
        shard.kept[pages[i]] = {{copy.slab, copy.bytes.subspan(i * kPageSize, kPageSize)},
                                hashes[i]};
      } else {
        shard.kept.erase(pages[i]);
      }
    }
  });
  return keeps;
}

Task<> EarlyPages::pass_on(std::shared_ptr<guest::LocalGuest> to,
                           std::shared_ptr<ResidentMemory> memory) {
  *std::exchange(early_pin_, nullptr) = to;
  memory_ = std::move(memory);
  has_memory_ = true;
  return [](auto self, auto to, std::shared_ptr<vault::Arena> arena) -> Task<> {
    std::vector<Shard*> used;
    for (Shard& shard : self->shards_) {
      const std::shared_lock lock(shard.mutex);
      if (!shard.kept.empty()) used.push_back(&shard);
    }
    const auto pass_all_on = [&](size_t i) -> Task<> {
      const auto step = [&] {
        arena->trim_to(0);
        return pass_some_on(*used[i], *to);
      };
      while (co_await populating().run(step)) continue;
    };
    co_await for_each_index(used.size(), populating().max_threads(), pass_all_on);
    self->has_passed_on_ = true;
  }(shared_from_this(), std::move(to), arena_.exchange(nullptr));
}

// It takes the lock for each write, so that it cannot overwrite a newer version of a page.
bool EarlyPages::pass_some_on(Shard& shard, guest::LocalGuest& to) {
  constexpr size_t kPagesInWrite = 256;
  constexpr size_t kPagesAtOnce = 2048;
  std::vector<PageNumber> pages;
  std::vector<page::Hashes> hashes;
  for (size_t done = 0; done < kPagesAtOnce; done += pages.size()) {
    const std::lock_guard lock(shard.mutex);
    if (shard.kept.empty()) return false;
    pages.clear();
    hashes.clear();
    const vault::Arena::Piece first = shard.kept.begin()->second.content;
    auto each = shard.kept.begin();
    for (; each != shard.kept.end() && pages.size() < kPagesInWrite; ++each) {
      const auto& [content, its_hashes] = each->second;
      if (content.slab != first.slab ||
          content.bytes.data() != first.bytes.data() + pages.size() * kPageSize)
        break;
      pages.push_back(each->first);
      hashes.push_back(its_hashes);
    }
    shard.kept.erase(shard.kept.begin(), each);
    to.place(pages, {first.bytes.data(), pages.size() * kPageSize}, hashes);
  }
  return true;
}

void EarlyPages::close() {
  table_.reset();
  early_pin_.reset();
  arena_.store(nullptr);
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shard.kept.clear();
  }
}

Task<> EarlyPages::visit_hashes(Visitor visit) {
  if (memory_) co_await memory_->visit_hashes(std::move(visit));
}

std::shared_ptr<const void> EarlyPages::pin() const {
  return memory_ ? memory_->pin() : early_pin_;
}

void EarlyPages::read(std::span<const PageNumber> pages, MutableBytes into) const {
  if (has_passed_on_) return memory_->read(pages, into);
  visit_shards(pages, [&](size_t number, size_t begin, size_t end) {
    const Shard& shard = shards_[number];
    const std::shared_lock lock(shard.mutex);
    const bool has_memory = has_memory_;
    if (has_memory)
      memory_->read(pages.subspan(begin, end - begin), into.subspan(begin * kPageSize));
    for (size_t i = begin; i < end; ++i) {
      const MutableBytes to = page::page_at(into, i);
      if (const auto found = shard.kept.find(pages[i]); found != shard.kept.end()) {
        std::ranges::copy(found->second.content.bytes, to.begin());
      } else if (!has_memory) {
        std::ranges::fill(to, 0);
      }
    }
  });
}

}  // namespace gangway::move
