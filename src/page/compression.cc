#include "page/compression.h"

#include <zstd.h>

#include <bit>

#include "base/error.h"

namespace gangway::page {
namespace {

ZSTD_CCtx* fresh_compressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  return context.get();
}

}  // namespace

Buffer compress(const Buffer& plain, Effort effort) {
  if (effort == Effort::kNone || plain.empty()) return plain;
  // Level 1 looks for matches of 6 or 7 bytes. Memory has many of 5, which cost no more to find.
  const bool quick = effort == Effort::kQuick;
  ZSTD_CCtx* const context = fresh_compressor();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, quick ? -4 : 1);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, quick ? 0 : 5);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, quick ? 0 : 14);
  const Buffer packed(plain.size() - 1);
  const size_t size =
      ZSTD_compress2(context, packed.data(), packed.size(), plain.data(), plain.size());
  return ZSTD_isError(size) ? plain : packed.slice(0, size);
}

Buffer decompress(const Buffer& packed, size_t size) {
  if (packed.size() == size) return packed;
  Buffer plain(size);
  decompress_with_prefix(packed.span(), plain.span(), 0);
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
    throw Error(Error::kCorrupt, "{} bytes do not decompress to {}", packed.size(), plain.size());
  }
}

}  // namespace gangway::page
