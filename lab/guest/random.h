#pragma once

#include <cstdint>
#include <string_view>

namespace lab {

// SplitMix64. The standard library's distributions differ between implementations, and its engines
// are too slow to seed once for each page.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  uint64_t below(uint64_t limit) { return (static_cast<__uint128_t>(next()) * limit) >> 64; }
  double share() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // in [0, 1)

 private:
  uint64_t state_;
};

// A seed for one part of what `seed` stands for, unrelated to the seeds of its other parts.
inline uint64_t derive(uint64_t seed, uint64_t part) {
  return Random(Random(seed).next() ^ part).next();
}
inline uint64_t derive(uint64_t seed, std::string_view part) {
  for (const char c : part) seed = derive(seed, static_cast<uint8_t>(c));
  return derive(seed, part.size());
}

}  // namespace lab
