#pragma once

#include <list>

#include "vault/log.h"
#include "vault/page_reader.h"

namespace gangway::vault {

// The contents of the last few frames that were read. A frame of a later round holds pages from all
// over a guest, so a second attempt at that guest comes back to it for offer after offer. Loop
// only.
class FrameCache {
 public:
  ContentsSource frames_of(Log& log, Priority priority);  // both must outlive it

 private:
  struct Entry {
    std::pair<LogId, Extent> place;
    Semaphore reading;
    Frame::Contents contents;
  };

  Task<Frame::Contents> contents_of(Log& log, Extent extent, Priority priority);
  void trim();

  std::list<std::shared_ptr<Entry>> entries_;  // the latest first
};

}  // namespace gangway::vault
