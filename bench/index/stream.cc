#include "stream.h"

#include <algorithm>
#include <cmath>

namespace gangway::bench {
namespace {

struct PoolSpec {
  double size;  // over a guest's
  double skew;
};
enum { kDebian, kWebstack, kPostgres, kWindows, kToolchain, kPools };
constexpr std::array<PoolSpec, kPools> kPoolSpecs{
    {{0.375, 1.0}, {0.25, 0.9}, {0.125, 1.0}, {0.75, 0.7}, {0.625, 0.5}}};

struct KindSpec {
  int count;
  double zero;
  std::array<double, kPools> pools;
};
constexpr std::array<KindSpec, 6> kKindSpecs{{
    {58, 0.25, {0.25, 0.15, 0, 0, 0}},  // web
    {22, 0.10, {0.15, 0, 0.06, 0, 0}},  // db
    {24, 0.20, {0, 0, 0, 0.45, 0}},     // win
    {9, 0.14, {0.14, 0, 0, 0, 0.5}},    // build
    {4, 0.05, {0.15, 0, 0, 0, 0}},      // media
    {3, 0.10, {0.15, 0, 0, 0, 0}},      // cache
}};

// Zipf's weights, scaled and capped at certainty so that they add up to `taken`.
std::vector<float> chances_of(size_t runs, double skew, double taken) {
  std::vector<float> chances(runs);
  double left = 0;
  for (size_t rank = 0; rank < runs; ++rank) left += std::pow(rank + 1, -skew);
  for (size_t rank = 0; rank < runs; ++rank) {
    const double weight = std::pow(rank + 1, -skew);
    chances[rank] = std::min(1.0, taken * weight / left);
    taken -= chances[rank];
    left -= weight;
  }
  return chances;
}

}  // namespace

page::Fingerprint name_of(PageId id) {
  uint64_t fingerprint = id + 1;  // SplitMix64's finish, which maps only 0 to 0
  fingerprint = (fingerprint ^ (fingerprint >> 30)) * 0xbf58'476d'1ce4'e5b9;
  fingerprint = (fingerprint ^ (fingerprint >> 27)) * 0x94d0'49bb'1331'11eb;
  return fingerprint ^ (fingerprint >> 31);
}

Fleet::Fleet(size_t guests, size_t pages_per_guest, uint64_t seed)
    : guests_(guests),
      runs_per_guest_(pages_per_guest / kPagesInRun),
      seed_(seed),
      kinds_(kKindSpecs.size()) {
  for (size_t pool = 0; pool < kPools; ++pool) {
    const size_t runs = kPoolSpecs[pool].size * runs_per_guest_;
    for (size_t kind = 0; kind < kinds_.size(); ++kind) {
      const double share = kKindSpecs[kind].pools[pool];
      if (share == 0) continue;
      kinds_[kind].tastes.push_back(
          {share, pool_runs_, chances_of(runs, kPoolSpecs[pool].skew, share * runs_per_guest_)});
    }
    pool_runs_ += runs;
  }
  std::vector<uint8_t> deck;
  for (size_t kind = 0; kind < kinds_.size(); ++kind) {
    kinds_[kind].zero = kKindSpecs[kind].zero;
    deck.insert(deck.end(), kKindSpecs[kind].count, kind);
  }
  for (size_t guest = 0; guest < guests; ++guest) {
    kind_of_guest_.push_back(deck[guest * deck.size() / guests]);
  }
  std::shuffle(kind_of_guest_.begin(), kind_of_guest_.end(), std::mt19937_64(seed));
}

Stream::Stream(const Fleet& fleet, size_t guest)
    : fleet_(fleet),
      kind_(fleet.kinds_[fleet.kind_of_guest_[guest]]),
      first_private_run_(fleet.pool_runs_ + guest * fleet.runs_per_guest_),
      random_(fleet.seed_ * fleet.guests_ + guest),
      cursors_(kind_.tastes.size()) {}

std::vector<PageId> Stream::next_offer(size_t most) {
  std::vector<PageId> pages;
  pages.reserve(most);
  for (; runs_ < fleet_.runs_per_guest_ && pages.size() + Fleet::kPagesInRun <= most; ++runs_) {
    const std::optional<size_t> run = next_run();
    if (!run) zero_pages_ += Fleet::kPagesInRun;
    for (size_t i = 0; run && i < Fleet::kPagesInRun; ++i) {
      pages.push_back(*run * Fleet::kPagesInRun + i);
    }
  }
  return pages;
}

// None for a run of zeros.
std::optional<size_t> Stream::next_run() {
  std::uniform_real_distribution<double> uniform;
  double draw = uniform(random_) - kind_.zero;
  if (draw < 0) return std::nullopt;
  for (size_t i = 0; i < cursors_.size(); ++i) {
    const Fleet::Taste& taste = kind_.tastes[i];
    draw -= taste.share;
    if (draw >= 0) continue;
    while (cursors_[i] < taste.chances.size()) {
      const size_t rank = cursors_[i]++;
      if (uniform(random_) < taste.chances[rank]) return taste.first_run + rank;
    }
    break;
  }
  return first_private_run_ + runs_;
}

}  // namespace gangway::bench
