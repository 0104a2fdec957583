#pragma once

#include "dedup/page_cache.h"

namespace gangway::move {

// Decides how much memory one move's EarlyPages may take. A large guest may have a fast uplink to
// itself, so it borrows from the page cache's budget for as long as this object lives. Loop only.
class EarlyRoom {
 public:
  EarlyRoom(dedup::CacheBudget& budget, uint64_t guest_bytes);
  EarlyRoom(const EarlyRoom&) = delete;
  ~EarlyRoom();

  // If not null, the pages must lie in this file. Borrowed memory is not the daemon's own.
  const std::shared_ptr<const File>& file() const { return file_; }
  bool take(uint64_t bytes);  // false if there is no room for them

 private:
  dedup::CacheBudget& budget_;
  const uint64_t most_;
  const std::shared_ptr<const File> file_;
  uint64_t taken_ = 0;
  uint64_t borrowed_ = 0;  // a part of that
};

}  // namespace gangway::move
