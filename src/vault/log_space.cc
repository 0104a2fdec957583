#include <sys/stat.h>

#include "vault/log.h"

namespace gangway::vault {

// The file's blocks tell of an earlier daemon's holes too, but include some room ahead.
uint64_t Log::file_bytes() const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0) return 0;
  const uint64_t size = status.st_size;
  return std::min<uint64_t>(size > discarded_bytes_ ? size - discarded_bytes_ : size,
                            status.st_blocks * S_BLKSIZE);
}

Task<> Log::discard(std::vector<Extent> frames) {
  const Semaphore::Permit permit = co_await changing_.acquire();
  if (removed_) co_return;
  const auto file = co_await open(Mode::kExisting);
  const auto punch = [file, frames] { file->punch(frames); };
  co_await disk_->run(Disk::kWrite, punch);
  for (const Extent frame : frames) {
    put_.erase(frame);
    occupied_.erase(frame);
    discarded_bytes_ += frame.size();
  }
}

}  // namespace gangway::vault
