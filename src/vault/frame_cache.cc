#include "vault/frame_cache.h"

#include <algorithm>

namespace gangway::vault {

Task<Buffer> FrameCache::pages_of(Log& log, Extent extent, Priority priority) {
  constexpr size_t kMostFrames = 96;  // about half a megabyte each
  const std::pair place{log.id(), extent};
  const auto known =
      std::ranges::find_if(entries_, [&](const auto& entry) { return entry->place == place; });
  if (known != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, known);
  } else {
    entries_.emplace_front(std::make_shared<Entry>())->place = place;
    if (entries_.size() > kMostFrames) entries_.pop_back();
  }
  const std::shared_ptr<Entry> entry = entries_.front();
  const Gate::Pass pass = co_await entry->reading.enter();
  if (entry->pages.empty()) {
    const Frame frame = co_await log.read(extent);
    entry->pages = co_await compute().run([&] { return frame.unpack(Kind::kPages); }, priority);
  }
  co_return entry->pages;
}

}  // namespace gangway::vault
