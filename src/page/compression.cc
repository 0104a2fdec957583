#include "page/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"
#include "page/zero_bytes.h"

namespace gangway::page {
namespace {

// No zstd frame begins with one of these.
constexpr uint8_t kLz4Mark = 4;
constexpr uint8_t kZeroBytesMark = 5;

ZSTD_CCtx* fresh_compressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  return context.get();
}

// These four return the packed size, or 0 if that would not be shorter.
size_t pack_with_lz4(Bytes plain, MutableBytes into) {
  if (plain.size() <= 2 || plain.size() > LZ4_MAX_INPUT_SIZE) return 0;
  into[0] = kLz4Mark;
  const int size = LZ4_compress_default(
      reinterpret_cast<const char*>(plain.data()), reinterpret_cast<char*>(&into[1]),
      static_cast<int>(plain.size()), static_cast<int>(plain.size() - 2));
  return size > 0 ? 1 + size : 0;
}

size_t pack_without_zero_bytes(Bytes plain, MutableBytes into) {
  into[0] = kZeroBytesMark;
  const size_t size = 1 + drop_zero_bytes(plain, into.subspan(1));
  return size < plain.size() ? size : 0;
}

// Level 1 looks for matches of 6 or 7 bytes. Memory has many of 5, which cost no more to find.
size_t pack_with_zstd(Bytes plain, MutableBytes into) {
  ZSTD_CCtx* const context = fresh_compressor();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, 5);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, 14);
  const size_t size =
      ZSTD_compress2(context, into.data(), plain.size() - 1, plain.data(), plain.size());
  return ZSTD_isError(size) ? 0 : size;
}

size_t pack(Bytes plain, Effort effort, MutableBytes into) {
  GANGWAY_CHECK(into.size() >= room_to_compress(plain.size()));
  if (effort == Effort::kNone || plain.empty()) return 0;
  if (effort == Effort::kLeast && plain.size() % kLineBytes == 0)
    return pack_without_zero_bytes(plain, into);
  return effort == Effort::kCore ? pack_with_zstd(plain, into) : pack_with_lz4(plain, into);
}

Error does_not_decompress(Bytes packed, Bytes plain) {
  return {Error::kCorrupt, "{} bytes do not decompress to {}", packed.size(), plain.size()};
}

void decompress_with_lz4(Bytes packed, MutableBytes plain) {
  if (std::max(packed.size(), plain.size()) > LZ4_MAX_INPUT_SIZE)
    throw does_not_decompress(packed, plain);
  const int size =
      LZ4_decompress_safe(as_text(packed).data() + 1, reinterpret_cast<char*>(plain.data()),
                          static_cast<int>(packed.size() - 1), static_cast<int>(plain.size()));
  if (std::cmp_not_equal(size, plain.size())) throw does_not_decompress(packed, plain);
}

}  // namespace

size_t room_to_compress(size_t plain) { return 1 + room_to_drop_zero_bytes(plain); }

Buffer compress(const Buffer& plain, Effort effort) {
  if (effort == Effort::kNone) return plain;
  const Buffer packed(room_to_compress(plain.size()));
  const size_t size = pack(plain.span(), effort, packed.span());
  return size > 0 ? packed.slice(0, size) : plain;
}

size_t compress_into(Bytes plain, Effort effort, MutableBytes into) {
  if (const size_t size = pack(plain, effort, into)) return size;
  std::ranges::copy(plain, into.begin());
  return plain.size();
}

Buffer decompress(const Buffer& packed, size_t size, const Buffer& room) {
  if (packed.size() == size) return packed;
  Buffer plain = size <= room.size() ? room.slice(0, size) : Buffer(size);
  const uint8_t mark = packed.empty() ? 0 : packed.data()[0];
  if (mark == kZeroBytesMark) {
    if (!restore_zero_bytes(packed.span().subspan(1), plain.span()))
      throw does_not_decompress(packed.span(), plain.span());
  } else if (mark == kLz4Mark) {
    decompress_with_lz4(packed.span(), plain.span());
  } else {
    decompress_with_prefix(packed.span(), plain.span(), 0);
  }
  return plain;
}

Buffer compress_with_prefix(Bytes both, size_t prefix_bytes, int zstd_level) {
  const Bytes plain = both.subspan(prefix_bytes);
  ZSTD_CCtx* const context = fresh_compressor();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, zstd_level);
  ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, std::bit_width(both.size()));
  ZSTD_CCtx_refPrefix(context, both.data(), prefix_bytes);
  const Buffer packed(ZSTD_compressBound(plain.size()));
  const size_t size =
      ZSTD_compress2(context, packed.data(), packed.size(), plain.data(), plain.size());
  if (ZSTD_isError(size)) throw Error(Error::kFailed, "compressing: {}", ZSTD_getErrorName(size));
  return packed.slice(0, size);
}

void decompress_with_prefix(Bytes packed, MutableBytes both, size_t prefix_bytes) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const MutableBytes plain = both.subspan(prefix_bytes);
  ZSTD_DCtx_refPrefix(context.get(), both.data(), prefix_bytes);
  if (ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), packed.data(),
                          packed.size()) != plain.size()) {
    throw does_not_decompress(packed, plain);
  }
}

}  // namespace gangway::page
