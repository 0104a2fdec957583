#pragma once

#include "base/bytes.h"

namespace gangway::page {

enum class Effort {
  kNone,
  kQuick,  // for what stays inside a rack
  kCore,   // for what crosses the core
};

// A zstd frame that is shorter than `plain`, or else `plain` itself. Each stands alone, so no two
// guests ever share a compression context. Any thread.
Buffer compress(const Buffer& plain, Effort effort);

// `size` is the plain one. Throws Error::kCorrupt.
Buffer decompress(const Buffer& packed, size_t size);

}  // namespace gangway::page
