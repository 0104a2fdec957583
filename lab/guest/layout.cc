#include "layout.h"

#include <algorithm>
#include <cmath>

namespace lab {
namespace {

constexpr uint64_t kMaxRun = 64;

uint64_t run_length(Random& random, uint64_t most) {
  return std::min(most, 1 + random.below(kMaxRun));
}

// Consecutive pages of a guest that come from one place.
struct Extent {
  enum { kZero, kPrivate, kPool } kind;
  uint64_t count;
  uint64_t first = 0;
  const Pool* pool = nullptr;
};

}  // namespace

Pool::Pool(uint64_t seed, const Spec::Pool& spec)
    : seed_(derive(derive(seed, "pool"), spec.name)),
      pages_(spec.pages),
      skew_(spec.skew),
      texture_(Texture::with_ratio(spec.compress)) {}

std::vector<Pool::Run> Pool::take(uint64_t count, Random& random) const {
  std::vector<Run> taken;
  while (count > 0) {
    // Weighted sampling without replacement: each run arrives after an exponential wait, at a rate
    // of its weight.
    std::vector<std::pair<double, Run>> arrivals;
    Random cuts(seed_);
    for (uint64_t first = 0; first < pages_; first += arrivals.back().second.count) {
      const auto rank = static_cast<double>(arrivals.size() + 1);
      const double log_wait = std::log(-std::log(1 - random.share())) + skew_ * std::log(rank);
      arrivals.push_back({log_wait, {first, run_length(cuts, pages_ - first)}});
    }
    std::ranges::sort(arrivals, {}, &std::pair<double, Run>::first);
    for (const auto& [wait, run] : arrivals) {
      if (count == 0) break;
      taken.push_back({run.first, std::min(run.count, count)});
      count -= taken.back().count;
    }
  }
  return taken;
}

uint64_t Pool::pick(Random& random) const {
  // Zipf's law over the runs, in its continuous form, which needs no table.
  constexpr double kMeanRun = (kMaxRun + 1) / 2.0;
  const double end = 1 + static_cast<double>(pages_) / kMeanRun;
  const double power = 1 - skew_;
  const double rank = std::abs(power) < 1e-6
                          ? std::pow(end, random.share())
                          : std::pow(1 + random.share() * (std::pow(end, power) - 1), 1 / power);
  return std::min(pages_ - 1, static_cast<uint64_t>((rank - 1) * kMeanRun));
}

Layout::Layout(const Spec& spec) {
  origins_.reserve(spec.pages);
  if (!spec.image.empty()) {
    image_ = std::make_unique<MappedFile>(spec.image);
    for (uint64_t page = 0; page < spec.pages; ++page) {
      const bool padding = page * kPageSize >= image_->bytes().size();
      origins_.push_back({page, {}, padding ? Origin::kZero : Origin::kImage});
    }
    return;
  }

  const uint64_t seed = derive(derive(spec.seed, "layout"), spec.name);
  Random random(seed);
  uint64_t left = spec.pages;
  const auto allot = [&](double share) {
    const uint64_t count = std::min<uint64_t>(left, std::llround(share * spec.pages));
    left -= count;
    return count;
  };

  std::vector<Extent> extents;
  std::vector<Pool> pools;
  pools.reserve(spec.pools.size());
  for (const Spec::Pool& entry : spec.pools) {
    const Pool& pool = pools.emplace_back(spec.seed, entry);
    for (const Pool::Run& run : pool.take(allot(entry.share), random)) {
      extents.push_back({Extent::kPool, run.count, run.first, &pool});
    }
  }
  for (const auto kind : {Extent::kZero, Extent::kPrivate}) {
    for (uint64_t count = allot(kind == Extent::kZero ? spec.zero : 1); count > 0;) {
      extents.push_back({kind, run_length(random, count)});
      count -= extents.back().count;
    }
  }
  for (size_t i = extents.size(); i > 1; --i) std::swap(extents[i - 1], extents[random.below(i)]);

  const Texture texture = Texture::with_ratio(spec.compress);
  for (const Extent& extent : extents) {
    for (uint64_t i = 0; i < extent.count; ++i) {
      origins_.push_back(extent.kind == Extent::kPool ? extent.pool->page(extent.first + i)
                         : extent.kind == Extent::kPrivate
                             ? Origin{derive(seed, origins_.size()), texture, Origin::kMade}
                             : Origin{});
    }
  }
}

void Layout::fill(uint32_t page, Page into) const {
  const Origin& origin = origins_[page];
  if (origin.kind == Origin::kMade) return origin.texture.fill_page(origin.key, into);
  std::span<const uint8_t> bytes;
  if (origin.kind == Origin::kImage) bytes = image_->bytes().subspan(origin.key * kPageSize);
  bytes = bytes.first(std::min(bytes.size(), kPageSize));
  std::fill(std::ranges::copy(bytes, into.begin()).out, into.end(), 0);
}

}  // namespace lab
