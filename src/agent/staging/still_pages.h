#pragma once

#include "guest/local_guest.h"
#include "transfer/page_source.h"

namespace gangway::agent {

// The pages of a running guest that stay the same between two looks. Any other page counts as
// zeros, and so is never offered. Loop only.
//
// It only reads, and only resident pages. It has hashes of its own, and takes none of the guest's
// locks, so it holds up no survey and no move.
class StillPages : public transfer::PageSource {
 public:
  explicit StillPages(std::shared_ptr<guest::LocalGuest> local_guest);

  // The first look. The second is rehash(). It ends early once `is_wanted` returns false.
  Task<> look(std::function<bool()> is_wanted);
  size_t count_nonzero() const { return nonzero_; }  // at the first look

  std::string_view tenant() const override { return guest_->definition().tenant(); }
  std::string_view isolated_tenant() const override { return guest_->isolated_tenant(); }
  const page::DigestTable& table() const override { return table_; }
  const page::PageSet& stale() const override { return stale_; }
  void mark_stale(std::span<const PageNumber> pages) override { overtaken_ += pages.size(); }
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages,
                                       Priority priority) override;
  void read(std::span<const PageNumber> pages, MutableBytes into) const override;

  size_t count_changed() const { return changed_ + overtaken_; }
  size_t count_overtaken() const { return overtaken_; }  // of those: changed after their offer

 private:
  const std::shared_ptr<guest::LocalGuest> guest_;
  page::LazyArray<uint64_t> first_tags_;  // their low halves
  page::DigestTable table_;
  page::PageSet stale_;  // those that await the second look
  size_t nonzero_ = 0;
  size_t changed_ = 0;
  size_t overtaken_ = 0;
};

}  // namespace gangway::agent
