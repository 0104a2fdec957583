#include "page/zero_bytes.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/error.h"

namespace gangway::page {
namespace {

constexpr size_t kMaskBytes = 8;
constexpr size_t kReach = 1 + kMaskBytes + kLineBytes;  // of the accesses to one packed line

// Each of these three has the same functions on a line. They may touch 64 bytes at either pointer.
struct Basic {
  static uint64_t nonzero(const uint8_t* line) {
    uint64_t mask = 0;
    for (size_t i = 0; i < kLineBytes; ++i) mask |= uint64_t{line[i] != 0} << i;
    return mask;
  }
  static void gather(const uint8_t* line, uint64_t mask, uint8_t* to) {
    for (; mask != 0; mask &= mask - 1) *to++ = line[std::countr_zero(mask)];
  }
  static void scatter(const uint8_t* from, uint64_t mask, uint8_t* line) {
    std::fill_n(line, kLineBytes, 0);
    for (; mask != 0; mask &= mask - 1) line[std::countr_zero(mask)] = *from++;
  }
};

// For each mask of 8 bytes, the operands of PSHUFB that gather and scatter them.
struct Shuffles {
  std::array<std::array<uint8_t, 8>, 256> gather{};
  std::array<std::array<uint8_t, 8>, 256> scatter{};
};
constexpr Shuffles kShuffles = [] {
  constexpr uint8_t kGivesZero = 0x80;
  Shuffles all;
  for (size_t mask = 0; mask < 256; ++mask) {
    all.scatter[mask].fill(kGivesZero);
    for (uint8_t i = 0, count = 0; i < 8; ++i) {
      if ((mask >> i & 1) == 0) continue;
      all.gather[mask][count] = i;
      all.scatter[mask][i] = count++;
    }
  }
  return all;
}();

struct Avx2 {
  [[gnu::target("avx2")]] static uint64_t nonzero(const uint8_t* line) {
    uint64_t zeros = 0;
    for (size_t at = 0; at < kLineBytes; at += 32) {
      const __m256i half = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(line + at));
      const uint32_t bits = _mm256_movemask_epi8(_mm256_cmpeq_epi8(half, __m256i{}));
      zeros |= uint64_t{bits} << at;
    }
    return ~zeros;
  }
  [[gnu::target("avx2")]] static void shuffle(const uint8_t* from, const uint8_t* by, uint8_t* to) {
    _mm_storeu_si64(to, _mm_shuffle_epi8(_mm_loadu_si64(from), _mm_loadu_si64(by)));
  }
  [[gnu::target("avx2")]] static void gather(const uint8_t* line, uint64_t mask, uint8_t* to) {
    for (size_t at = 0; at < kLineBytes; at += 8, mask >>= 8) {
      shuffle(line + at, kShuffles.gather[mask & 0xff].data(), to);
      to += std::popcount(mask & 0xff);
    }
  }
  [[gnu::target("avx2")]] static void scatter(const uint8_t* from, uint64_t mask, uint8_t* line) {
    for (size_t at = 0; at < kLineBytes; at += 8, mask >>= 8) {
      shuffle(from, kShuffles.scatter[mask & 0xff].data(), line + at);
      from += std::popcount(mask & 0xff);
    }
  }
};

// The forms of these instructions that take memory are very slow on AMD's processors.
struct Avx512 {
  [[gnu::target("avx512vbmi2")]] static uint64_t nonzero(const uint8_t* line) {
    return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(line), __m512i{});
  }
  [[gnu::target("avx512vbmi2")]] static void gather(const uint8_t* line, uint64_t mask,
                                                    uint8_t* to) {
    _mm512_storeu_si512(to, _mm512_maskz_compress_epi8(mask, _mm512_loadu_si512(line)));
  }
  [[gnu::target("avx512vbmi2")]] static void scatter(const uint8_t* from, uint64_t mask,
                                                     uint8_t* line) {
    _mm512_storeu_si512(line, _mm512_maskz_expand_epi8(mask, _mm512_loadu_si512(from)));
  }
};

// Calls `work` with one of those three, and compiles all of it for the same instructions.
[[gnu::target("avx2"), gnu::flatten]] auto with_avx2(auto work) { return work(Avx2()); }
[[gnu::target("avx512vbmi2"), gnu::flatten]] auto with_avx512(auto work) { return work(Avx512()); }
auto dispatch(Instructions with, auto work) {
  if (with == Instructions::kAvx512) return with_avx512(work);
  return with == Instructions::kAvx2 ? with_avx2(work) : work(Basic());
}

}  // namespace

Instructions best_instructions() {
  if (__builtin_cpu_supports("avx512vbmi2")) return Instructions::kAvx512;
  return __builtin_cpu_supports("avx2") ? Instructions::kAvx2 : Instructions::kBasic;
}

size_t drop_zero_bytes(Bytes plain, MutableBytes into, Instructions with) {
  GANGWAY_CHECK(plain.size() % kLineBytes == 0);
  GANGWAY_CHECK(into.size() >= room_to_drop_zero_bytes(plain.size()));
  const auto pack = [plain, begin = into.data()](auto lines) -> size_t {
    uint8_t* to = begin;
    for (size_t at = 0; at < plain.size(); at += kLineBytes) {
      const uint64_t mask = lines.nonzero(&plain[at]);
      const size_t size = mask == 0 ? 0 : std::min(kMaskBytes + std::popcount(mask), kLineBytes);
      const uint64_t if_whole = -(size / kLineBytes);
      *to = size;
      store_at(to + 1, mask);
      lines.gather(&plain[at], mask | if_whole, to + 1 + (kMaskBytes & ~if_whole));
      to += 1 + size;
    }
    return to - begin;
  };
  return dispatch(with, pack);
}

// A line whose mask does not fit its size takes bytes from the next, as any other damage might.
bool restore_zero_bytes(Bytes packed, MutableBytes plain, Instructions with) {
  const auto unpack = [packed, plain](auto lines) {
    std::array<uint8_t, kReach> padded{};
    size_t used = 0;
    for (size_t at = 0; at < plain.size(); at += kLineBytes) {
      if (used >= packed.size()) return false;
      const uint8_t* from = &packed[used];
      if (packed.size() - used < kReach) [[unlikely]] {
        std::ranges::copy(packed.subspan(used), padded.begin());
        from = padded.data();
      }
      const size_t size = *from;
      if (size > kLineBytes) return false;
      const uint64_t if_whole = -(size / kLineBytes);
      const uint64_t mask = load<uint64_t>(from + 1) & -uint64_t{size != 0};
      lines.scatter(from + 1 + (kMaskBytes & ~if_whole), mask | if_whole, &plain[at]);
      used += 1 + size;
    }
    return used == packed.size();
  };
  return plain.size() % kLineBytes == 0 && dispatch(with, unpack);
}

}  // namespace gangway::page
