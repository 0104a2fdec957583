#pragma once

#include "base/bytes.h"

namespace gangway::page {

enum class Effort {
  kNone,
  kLeast,  // zero_bytes.h: little more than a copy
  kQuick,  // LZ4: it leaves a quarter more than the next, for two fifths of the CPU
  kCore,   // zstd, for what crosses the core
};

// A zstd frame, the byte 4 and an LZ4 block, or the byte 5 and lines without their zero bytes. If
// that is not shorter, it returns `plain` itself. It stands alone: its size says nothing about any
// other data. Any thread.
Buffer compress(const Buffer& plain, Effort effort);

// The same into a place that has that room. Returns how much of it is used.
size_t compress_into(Bytes plain, Effort effort, MutableBytes into);
size_t room_to_compress(size_t plain);

// `size` is the plain one. The result may be a part of `room`. Throws Error::kCorrupt.
Buffer decompress(const Buffer& packed, size_t size, const Buffer& room = {});

// A zstd frame of the bytes that follow the first `prefix_bytes`, which it may refer to.
Buffer compress_with_prefix(Bytes both, size_t prefix_bytes, int zstd_level);
// Fills all of `both` that follows the prefix. Throws Error::kCorrupt.
void decompress_with_prefix(Bytes packed, MutableBytes both, size_t prefix_bytes);

}  // namespace gangway::page
