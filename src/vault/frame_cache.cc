#include "vault/frame_cache.h"

#include <algorithm>

#include "base/memory_limit.h"

namespace gangway::vault {

ContentsSource FrameCache::before(ContentsSource source, LogId log) {
  return std::bind_front(&FrameCache::contents_of, this, std::move(source), log);
}

Task<Frame::Contents> FrameCache::contents_of(ContentsSource source, LogId log, Extent extent) {
  const std::pair place{log, extent};
  const auto known =
      std::ranges::find_if(entries_, [&](const auto& entry) { return entry->place == place; });
  if (known != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, known);
  } else {
    entries_.emplace_front(std::make_shared<Entry>())->place = place;
    trim();
  }
  const std::shared_ptr<Entry> entry = entries_.front();
  const Semaphore::Permit permit = co_await entry->reading.acquire();
  if (entry->contents.plain.empty()) entry->contents = co_await source(extent);
  co_return entry->contents;
}

void FrameCache::trim() {
  constexpr size_t kMaxFrames = 128;
  const size_t max_bytes = queue_limit(32 * kMiB);
  size_t frames = 0;
  size_t bytes = 0;
  std::erase_if(entries_, [&](const auto& entry) {
    bytes += entry->contents.plain.size();
    return ++frames > kMaxFrames || bytes > max_bytes;
  });
}

}  // namespace gangway::vault
