#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "page/page_set.h"

namespace gangway::guest {

// The pages that a transfer has read since the last quiet stop, and found to have their tags. Such
// a read proves as much as a sweep's, so no sweep need repeat it. Any thread.
class ReadLog {
 public:
  explicit ReadLog(size_t pages) : matching_(pages) {}

  // A reader asks this before its read, and gives the answer to note() afterwards.
  int quiet_stops() const { return quiet_stops_; }
  void note(int quiet_stops, std::span<const PageNumber> pages, const std::vector<bool>& matches);

  void note_quiet_stop();  // once it has ended. No read that began before counts any more
  page::PageSet take();

 private:
  std::mutex mutex_;
  std::atomic<int> quiet_stops_ = 0;
  page::PageSet matching_;
};

}  // namespace gangway::guest
