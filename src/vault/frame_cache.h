#pragma once

#include <list>

#include "vault/page_reader.h"

namespace gangway::vault {

// The contents of the last few frames that were read. A frame of a later round holds pages from all
// over a guest, so a second attempt at that guest comes back to it for offer after offer. Loop
// only.
class FrameCache {
 public:
  // `source`, with this cache before it. `log` tells its frames from those of other sources.
  ContentsSource before(ContentsSource source, LogId log);

 private:
  struct Entry {
    std::pair<LogId, Extent> place;
    Semaphore reading;
    Frame::Contents contents;
  };

  Task<Frame::Contents> contents_of(ContentsSource source, LogId log, Extent extent);
  void trim();

  std::list<std::shared_ptr<Entry>> entries_;  // the latest first
};

}  // namespace gangway::vault
