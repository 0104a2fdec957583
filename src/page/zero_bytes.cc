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

constexpr uint8_t kAgainstPrevious = 128;
alignas(kLineBytes) constexpr std::array<uint8_t, kLineBytes> kZeros{};

// Each of these three has the same functions on a line. They may touch 64 bytes at any pointer.
// `guess` has the bytes that are left out.
struct Basic {
  static uint64_t differing(const uint8_t* line, const uint8_t* guess) {
    uint64_t mask = 0;
    for (size_t i = 0; i < kLineBytes; ++i) mask |= uint64_t{line[i] != guess[i]} << i;
    return mask;
  }
  static void gather(const uint8_t* line, uint64_t mask, uint8_t* to) {
    for (; mask != 0; mask &= mask - 1) *to++ = line[std::countr_zero(mask)];
  }
  static void scatter(const uint8_t* from, uint64_t mask, const uint8_t* guess, uint8_t* line) {
    std::copy_n(guess, kLineBytes, line);
    for (; mask != 0; mask &= mask - 1) line[std::countr_zero(mask)] = *from++;
  }
};

// For each mask of 8 bytes, the operands of PSHUFB that gather and scatter them. The sum of a low
// and a high one scatters 16 bytes.
struct Shuffles {
  std::array<std::array<uint8_t, 8>, 256> gather{};
  alignas(16) std::array<std::array<uint8_t, 16>, 256> scatter_low{};
  alignas(16) std::array<std::array<uint8_t, 16>, 256> scatter_high{};
};
constexpr Shuffles kShuffles = [] {
  constexpr uint8_t kLeftOut = 0x80;
  Shuffles all;
  for (size_t mask = 0; mask < 256; ++mask) {
    for (uint8_t i = 0, count = 0; i < 8; ++i) {
      const bool is_kept = (mask >> i & 1) != 0;
      all.scatter_low[mask][i] = all.scatter_high[mask][8 + i] = is_kept ? count : kLeftOut;
      all.scatter_low[mask][8 + i] = std::popcount(mask);
      if (is_kept) all.gather[mask][count++] = i;
    }
  }
  return all;
}();

struct Avx2 {
  [[gnu::target("avx2")]] static __m256i half_at(const uint8_t* from) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
  }
  [[gnu::target("avx2")]] static uint64_t differing(const uint8_t* line, const uint8_t* guess) {
    uint64_t equal = 0;
    for (size_t at = 0; at < kLineBytes; at += 32) {
      const uint32_t bits =
          _mm256_movemask_epi8(_mm256_cmpeq_epi8(half_at(line + at), half_at(guess + at)));
      equal |= uint64_t{bits} << at;
    }
    return ~equal;
  }
  [[gnu::target("avx2")]] static void gather(const uint8_t* line, uint64_t mask, uint8_t* to) {
#pragma unroll
    for (size_t at = 0; at < kLineBytes; at += 8) {
      const uint8_t bits = mask >> at;
      const __m128i by = _mm_loadu_si64(kShuffles.gather[bits].data());
      _mm_storeu_si64(to, _mm_shuffle_epi8(_mm_loadu_si64(line + at), by));
      to += std::popcount(bits);
    }
  }
  // Sixteen bytes at a time: the second eight take theirs from after those of the first.
  [[gnu::target("avx2")]] static void scatter(const uint8_t* from, uint64_t mask,
                                              const uint8_t* guess, uint8_t* line) {
#pragma unroll
    for (size_t at = 0; at < kLineBytes; at += 16) {
      const uint8_t low = mask >> at, high = mask >> (at + 8);
      const __m128i both =
          _mm_add_epi8(_mm_load_si128(vector_at(kShuffles.scatter_low[low].data())),
                       _mm_load_si128(vector_at(kShuffles.scatter_high[high].data())));
      const __m128i bytes = _mm_shuffle_epi8(_mm_loadu_si128(vector_at(from)), both);
      _mm_storeu_si128(reinterpret_cast<__m128i*>(line + at),
                       _mm_blendv_epi8(bytes, _mm_loadu_si128(vector_at(guess + at)), both));
      from += std::popcount(static_cast<uint16_t>(mask >> at));
    }
  }
  static const __m128i* vector_at(const uint8_t* at) {
    return reinterpret_cast<const __m128i*>(at);
  }
};

// The forms of these instructions that take memory are very slow on AMD's processors.
struct Avx512 {
  [[gnu::target("avx512vbmi2")]] static uint64_t differing(const uint8_t* line,
                                                           const uint8_t* guess) {
    return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(line), _mm512_loadu_si512(guess));
  }
  [[gnu::target("avx512vbmi2")]] static void gather(const uint8_t* line, uint64_t mask,
                                                    uint8_t* to) {
    _mm512_storeu_si512(to, _mm512_maskz_compress_epi8(mask, _mm512_loadu_si512(line)));
  }
  [[gnu::target("avx512vbmi2")]] static void scatter(const uint8_t* from, uint64_t mask,
                                                     const uint8_t* guess, uint8_t* line) {
    _mm512_storeu_si512(
        line, _mm512_mask_expand_epi8(_mm512_loadu_si512(guess), mask, _mm512_loadu_si512(from)));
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
    const uint8_t* previous = kZeros.data();
    for (size_t at = 0; at < plain.size(); previous = &plain[at], at += kLineBytes) {
      const uint64_t nonzero = lines.differing(&plain[at], kZeros.data());
      const uint64_t changed = lines.differing(&plain[at], previous);
      const uint64_t if_against = -uint64_t{std::popcount(changed) < std::popcount(nonzero)};
      const uint64_t mask = nonzero ^ ((nonzero ^ changed) & if_against);
      const size_t size =
          std::min(kMaskBytes + std::popcount(mask), kLineBytes) & -uint64_t{mask != 0};
      const uint64_t if_whole = -(size / kLineBytes);
      *to = size | (kAgainstPrevious & if_against & ~if_whole);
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
    std::array<const uint8_t*, 2> guesses{kZeros.data(), kZeros.data()};
    for (size_t at = 0; at < plain.size(); guesses[1] = &plain[at], at += kLineBytes) {
      if (used >= packed.size()) return false;
      const uint8_t* from = &packed[used];
      if (packed.size() - used < kReach) [[unlikely]] {
        std::ranges::copy(packed.subspan(used), padded.begin());
        from = padded.data();
      }
      const size_t size = *from % kAgainstPrevious;
      if (size > kLineBytes) return false;
      const uint64_t if_whole = -(size / kLineBytes);
      const uint64_t mask = load<uint64_t>(from + 1) & -uint64_t{size != 0};
      lines.scatter(from + 1 + (kMaskBytes & ~if_whole), mask | if_whole,
                    guesses[*from / kAgainstPrevious], &plain[at]);
      used += 1 + size;
    }
    return used == packed.size();
  };
  return plain.size() % kLineBytes == 0 && dispatch(with, unpack);
}

}  // namespace gangway::page
