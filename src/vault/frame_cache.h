#pragma once

#include <list>

#include "base/pool.h"
#include "vault/log.h"

namespace gangway::vault {

// The pages of the last few frames that were read. A frame of a later round holds pages from all
// over a guest, so a second attempt at that guest comes back to it for offer after offer. Loop
// only.
class FrameCache {
 public:
  // Shared with other readers, so not to be written. Throws Error::kCorrupt.
  Task<Buffer> pages_of(Log& log, Extent extent, Priority priority);

 private:
  struct Entry {
    std::pair<LogId, Extent> place;
    Gate reading;
    Buffer pages;
  };
  std::list<std::shared_ptr<Entry>> entries_;  // the latest first
};

}  // namespace gangway::vault
