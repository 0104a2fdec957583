#include "guest/tracking/read_log.h"

namespace gangway::guest {

void ReadLog::note(int quiet_stops, std::span<const PageNumber> pages,
                   const std::vector<bool>& matches) {
  if (quiet_stops == 0) return;
  const std::lock_guard lock(mutex_);
  if (quiet_stops != quiet_stops_) return;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (matches[i]) matching_.set(pages[i]);
  }
}

void ReadLog::note_quiet_stop() {
  const std::lock_guard lock(mutex_);
  ++quiet_stops_;
  matching_.reset();
}

page::PageSet ReadLog::take() {
  const std::lock_guard lock(mutex_);
  return std::exchange(matching_, page::PageSet(matching_.size()));
}

}  // namespace gangway::guest
