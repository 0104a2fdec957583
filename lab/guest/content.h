#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace lab {

constexpr size_t kPageSize = 4096;
constexpr size_t kBatchPages = 64;  // the 256 KiB in which compression is measured
using Page = std::span<uint8_t, kPageSize>;

// Makes bytes that look like a program's memory: pointers, small integers, arrays of records, text,
// runs of zeros and random bytes, in proportions that give a chosen ratio under zstd -1.
class Texture {
 public:
  static constexpr double kMaxRatio = 32;
  static Texture with_ratio(double ratio);
  // The one knob behind the ratio: 0 is all random bytes, and 1 nearly all zeros.
  static Texture with_order(double order);

  // A function of `key` alone. Different keys give different pages, and none is all zero.
  void fill_page(uint64_t key, Page page) const;
  void fill(uint64_t key, std::span<uint8_t> bytes) const;

 private:
  // Shares of the stretches of a page, out of 2^16. The others are structured.
  uint16_t random_ = UINT16_MAX;
  uint16_t zero_ = 0;
};

}  // namespace lab
