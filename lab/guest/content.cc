#include "content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "random.h"

namespace lab {
namespace {

// The ratios that zstd -1 reaches at evenly spaced orders from 0 to 1, measured on 16 MiB each.
constexpr std::array kRatios = {1.000, 1.026, 1.071,  1.118,  1.174,  1.237, 1.307, 1.378, 1.464,
                                1.553, 1.658, 1.786,  1.929,  2.096,  2.293, 2.529, 2.813, 2.984,
                                3.165, 3.363, 3.601,  3.880,  4.216,  4.630, 5.137, 5.766, 6.591,
                                7.676, 9.297, 11.875, 16.372, 26.957, 76.029};

constexpr size_t kMaxStretch = 384;
constexpr size_t kOverrun = 64;  // a stretch is written in whole items, so it may run on this far

void put(uint8_t* to, uint64_t word) { std::memcpy(to, &word, sizeof word); }

void write_random(Random& random, uint8_t* to, const uint8_t* end) {
  for (; to < end; to += 8) put(to, random.next());
}

// Aligned addresses within one arena, some of them null.
void write_pointers(Random& random, uint64_t arena, uint8_t* to, const uint8_t* end) {
  for (; to < end; to += 16) {
    const uint64_t bits = random.next();
    put(to, arena + (bits & 0x3fff0));
    put(to + 8, (bits >> 62) == 0 ? 0 : arena + ((bits >> 24) & 0xfff0));
  }
}

// Counts, lengths and flags, of 32 bits each.
void write_integers(Random& random, uint8_t* to, const uint8_t* end) {
  for (; to < end; to += 16) {
    const uint64_t bits = random.next();
    put(to, bits & 0x0000000f'000000ff);
    put(to + 8, (bits >> 8) & 0x00000003'0000007f);
  }
}

// An array of structures, in which a link, a serial number and one small field vary.
void write_records(Random& random, uint64_t arena, uint8_t* to, const uint8_t* end) {
  const size_t size = 32 + 16 * random.below(3);
  const uint64_t type = 0x550000000000 + (random.next() & 0xfffff8);
  const uint64_t flags = random.next() & 0x0103'0000'00ff;
  uint64_t link = arena + (random.next() & 0xfffc0);
  uint64_t serial = random.below(100000);
  for (; to < end; to += size) {
    std::memset(to, 0, kOverrun);
    put(to, type);
    put(to + 8, link += size);
    put(to + 16, serial++ | (random.below(256) << 32));
    put(to + 24, flags);
  }
}

// Words of a made-up language with the letter frequencies of English. Each page has a small
// vocabulary of its own, as a real text has a subject.
void write_text(Random& random, uint64_t subject, uint8_t* to, const uint8_t* end) {
  constexpr std::string_view kLetters = "eeeetttaaooiinnsshrrdlcumwfgypb_";
  constexpr std::string_view kGaps = "     ,.\n";
  while (to < end) {
    const uint64_t bits = random.next();
    const uint64_t word = (bits & 63) * ((bits >> 6) & 63) / 64;  // low numbers are common
    const uint64_t letters = Random(subject + word).next();
    for (size_t i = 0; i < 10; ++i) to[i] = kLetters[(letters >> (5 * i)) & 31];
    to += 3 + (letters >> 61);
    *to++ = kGaps[bits >> 61];
  }
}

}  // namespace

Texture Texture::with_order(double order) {
  // Random bytes give way to structure first, and then both give way to zeros.
  const double zero = order < 0.5 ? 0.3 * order : 0.15 + 0.83 * (2 * order - 1);
  const double random = (1 - zero) * std::max(0.08, 1 - 0.92 * 2 * order);
  Texture texture;
  texture.random_ = static_cast<uint16_t>(random * UINT16_MAX);
  texture.zero_ = static_cast<uint16_t>(zero * UINT16_MAX);
  return texture;
}

Texture Texture::with_ratio(double ratio) {
  if (ratio <= 1) return with_order(0);
  const auto* above = std::lower_bound(kRatios.begin() + 1, kRatios.end() - 1, ratio);
  const auto* below = above - 1;
  // It is the compressed size that is linear in the shares.
  const double between = (1 / *below - 1 / ratio) / (1 / *below - 1 / *above);
  return with_order((static_cast<double>(below - kRatios.begin()) + between) /
                    (kRatios.size() - 1));
}

void Texture::fill(uint64_t key, std::span<uint8_t> bytes) const {
  Random random(key);
  const uint64_t arena = 0x7f0000000000 + (random.below(16) << 26);
  const uint64_t usual_kind = random.below(4);
  // Stepping by the golden ratio keeps each page, and so each batch, close to the shares.
  auto pick = static_cast<uint16_t>(random.next());
  std::array<uint8_t, kMaxStretch + kOverrun> stretch;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), 16 * (4 + random.below(kMaxStretch / 16 - 3)));
    uint8_t* const to = stretch.data();
    pick += 40503;
    if (pick <= random_) {
      write_random(random, to, to + size);
    } else if (pick - random_ <= zero_) {
      std::memset(to, 0, size);
    } else {
      switch (random.below(2) == 0 ? usual_kind : random.below(4)) {
        case 0:
          write_pointers(random, arena, to, to + size);
          break;
        case 1:
          write_integers(random, to, to + size);
          break;
        case 2:
          write_records(random, arena, to, to + size);
          break;
        default:
          write_text(random, key, to, to + size);
      }
    }
    std::memcpy(bytes.data(), to, size);
    bytes = bytes.subspan(size);
  }
}

void Texture::fill_page(uint64_t key, Page page) const {
  fill(key, page);
  put(page.data() + 8 * (key % (kPageSize / 8)), key);  // what keeps a sparse page distinct
}

}  // namespace lab
