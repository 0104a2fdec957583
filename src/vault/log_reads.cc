#include <algorithm>

#include "vault/log.h"

namespace gangway::vault {

Task<std::vector<Buffer>> Log::read_many(std::vector<Extent> extents, Priority priority) {
  std::vector<Buffer> queued(extents.size());
  for (const Write& write : queue_) {
    const auto at = std::ranges::lower_bound(extents, write.extent);
    if (at != extents.end() && *at == write.extent)
      queued[at - extents.begin()] = write.frame.bytes();
  }
  if (std::ranges::none_of(queued, &Buffer::empty)) co_return queued;
  const auto file = co_await open_to_read();
  const auto work = [file, extents, queued] {
    std::vector<Buffer> frames = queued;
    for (size_t first = 0, end = 1; first < extents.size(); first = end++) {
      if (!frames[first].empty()) continue;
      const uint64_t offset = extents[first].offset();
      while (end < extents.size() && frames[end].empty() &&
             extents[end].offset() == extents[end - 1].end() &&
             extents[end].end() - offset <= kMaxFrameBytes) {
        ++end;
      }
      const Buffer run = file->read(Extent::at(offset, extents[end - 1].end() - offset));
      for (size_t i = first; i < end && extents[i].end() - offset <= run.size(); ++i)
        frames[i] = run.slice(extents[i].offset() - offset, extents[i].size());
    }
    return frames;
  };
  co_return co_await disk_->get(Disk::kRead, work, priority);
}

}  // namespace gangway::vault
