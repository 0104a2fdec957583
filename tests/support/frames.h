#pragma once

#include <fcntl.h>

#include "base/file.h"
#include "support/pages.h"
#include "vault/frame.h"

namespace gangway::vault {

inline Frame frame_of(const LogKey& key, uint64_t first, size_t count) {
  return Frame::make(key, {.fingerprints = std::vector<page::Fingerprint>(count, first)},
                     as_bytes(pages_from(first, count)), count * kPageSize);
}

inline void damage(const Path& log, Extent frame) {
  const File file = File::open(log, O_WRONLY);
  file.write_at(frame.offset() + 40, as_bytes("damage"));
  file.sync();
}

}  // namespace gangway::vault
