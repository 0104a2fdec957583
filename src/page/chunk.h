// What the layers that never open a local file need to know of its chunks. See disks/chunks.h.
#pragma once

#include "base/units.h"

namespace gangway::page {

constexpr uint64_t kChunkBytes = 64 * kKiB;
// Stands for the chunks in proto::ResendCount, beside the causes of resent pages.
constexpr char kResentChunks[] = "chunks";

}  // namespace gangway::page
