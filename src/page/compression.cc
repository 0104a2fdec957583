#include "page/compression.h"

#include <zstd.h>

#include "base/error.h"

namespace gangway::page {

Buffer compress(const Buffer& plain, Effort effort) {
  if (effort == Effort::kNone || plain.empty()) return plain;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  // Level 1 looks for matches of 6 or 7 bytes. Memory has many of 5, which cost no more to find.
  const bool quick = effort == Effort::kQuick;
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, quick ? -4 : 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, quick ? 0 : 5);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, quick ? 0 : 14);
  const Buffer packed(plain.size() - 1);
  const size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  return ZSTD_isError(size) ? plain : packed.slice(0, size);
}

Buffer decompress(const Buffer& packed, size_t size) {
  if (packed.size() == size) return packed;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  Buffer plain(size);
  if (ZSTD_decompressDCtx(context.get(), plain.data(), size, packed.data(), packed.size()) !=
      size) {
    throw Error(Error::kCorrupt, "{} bytes do not decompress to {}", packed.size(), size);
  }
  return plain;
}

}  // namespace gangway::page
