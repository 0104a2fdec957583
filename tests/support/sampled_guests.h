#pragma once

#include <algorithm>
#include <cmath>
#include <random>

#include "placement/placement.h"

namespace gangway {

// A kind of guest as a survey would see it, in samples.
struct Kind {
  struct Share {
    uint32_t pool;  // any small number
    int size;
    int taken;
  };
  int own = 0;
  std::vector<Share> pools;
  double compressed_share = 0.5;
};

// Roughly the kinds of scenarios/standard.toml, where a guest's memory is 256 samples.
inline const Kind kWeb{90, {{1, 96, 64}, {2, 64, 38}}, 0.4};
inline const Kind kDatabase{177, {{1, 96, 38}, {3, 32, 15}}, 0.48};
inline const Kind kWindows{90, {{4, 192, 115}}, 0.52};
inline const Kind kBuilder{56, {{1, 96, 36}, {5, 160, 128}}, 0.38};

// The same seed gives the same guest. A pool's first samples are its most popular.
inline std::vector<placement::Sample> draw_samples(const Kind& kind, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<placement::Sample> samples;
  samples.reserve(256);
  for (int i = 0; i < kind.own; ++i) samples.push_back(random() | 1U << 31);
  for (const auto& [pool, size, taken] : kind.pools) {
    std::vector<std::pair<double, placement::Sample>> race;
    race.reserve(size);
    for (int i = 0; i < size; ++i) {
      race.emplace_back(std::exponential_distribution(1.0 / (i + 1))(random), pool << 16 | i);
    }
    std::ranges::sort(race);
    for (int i = 0; i < taken; ++i) samples.push_back(race[i].second);
  }
  return samples;
}

}  // namespace gangway
