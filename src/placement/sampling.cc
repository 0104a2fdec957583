#include "placement/sampling.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <cmath>
#include <limits>

#include "base/units.h"

namespace gangway::placement {
namespace {

constexpr uint64_t kKeptPerGuest = 256;  // at most, for a guest of the mean size
constexpr uint64_t kDensest = 32;        // so that samples cost far less than offers will
constexpr double kMaxSamples = 250e3;    // these two limit only those that are not kept
constexpr double kSecondsOfCap = 0.005;

double within(double value, double least, double most) {
  return std::isfinite(value) ? std::clamp(value, least, most) : most;
}

double nonzero_pages(const proto::GuestSurvey& guest) {
  return std::min<uint64_t>(guest.nonzero_pages(), std::numeric_limits<PageNumber>::max());
}

// The count of pages is exact, and is the better figure unless the samples show that many of those
// pages are equal.
double distinct_bytes(const proto::GuestSurvey& guest, uint32_t one_in) {
  const double expected = nonzero_pages(guest) / one_in;
  const bool repetitive =
      !guest.samples().empty() && guest.samples_size() < expected - 4 * std::sqrt(expected);
  return (repetitive ? guest.samples_size() : expected) * one_in * kPageSize;
}

}  // namespace

Sampling choose_sampling(size_t guests, uint64_t pages, uint64_t bits_per_second) {
  const uint64_t kept = std::bit_ceil(std::max(kDensest, pages / guests / kKeptPerGuest));
  const double affordable =
      std::min(kMaxSamples, bits_per_second / 8.0 * kSecondsOfCap / sizeof(Sample));
  const uint64_t asked = std::bit_ceil(std::clamp<uint64_t>(pages / affordable, kDensest, kept));
  return {.one_in = static_cast<uint32_t>(asked), .thinning = static_cast<uint32_t>(kept / asked)};
}

std::vector<Content> contents_of(const std::vector<proto::GuestSurvey>& guests, Sampling sampling) {
  absl::flat_hash_map<Sample, bool> shared;
  for (const auto& guest : guests) {
    for (const Sample sample : guest.samples()) {
      if (const auto [entry, first] = shared.try_emplace(sample, false); !first)
        entry->second = true;
    }
  }
  std::vector<Content> contents;
  for (const auto& guest : guests) {
    Content& content = contents.emplace_back();
    content.bytes_per_sample = 1.0 * sampling.one_in * sampling.thinning * kPageSize;
    content.nonzero_bytes = nonzero_pages(guest) * kPageSize;
    content.compressed_share =
        guest.compressed_share() > 0 ? within(guest.compressed_share(), 0, 1) : 1;
    content.similarity_saving = within(guest.similarity_saving(), 0, 1);
    content.dirty_bytes_per_second = within(guest.dirty_bytes_per_second(), 0, 1e12);
    content.hot_bytes = std::min(1.0 * guest.hot_pages() * kPageSize, content.nonzero_bytes);

    size_t own = 0;
    size_t own_kept = 0;
    for (const Sample sample : guest.samples()) {
      const bool kept = sample % sampling.thinning == 0;
      if (kept) content.samples.push_back(sample);
      if (shared.at(sample)) continue;
      ++own;
      own_kept += kept;
    }
    std::ranges::sort(content.samples);
    content.samples.erase(std::ranges::unique(content.samples).begin(), content.samples.end());
    const double own_share = guest.samples().empty() ? 1 : 1.0 * own / guest.samples_size();
    content.unsampled_bytes =
        own_share * distinct_bytes(guest, sampling.one_in) - own_kept * content.bytes_per_sample;
  }
  return contents;
}

}  // namespace gangway::placement
