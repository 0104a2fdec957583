#include "script.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace lab {
namespace {

constexpr size_t kMaxPatch = 64;
constexpr uint32_t kMaxRun = 4096;  // pages in one direct read
constexpr double kHotWrites = 0.9;
constexpr double kRevertSeconds = 0.1;
constexpr double kEchoSpreadSeconds = 10;  // how far apart the guests of a table are in its series

// The index of an item, drawn in proportion to its share.
template <typename Items, typename Share = std::identity>
size_t draw(Random& random, const Items& items, Share share = {}) {
  double total = 0;
  for (const auto& item : items) total += std::invoke(share, item);
  double left = random.share() * total;
  size_t index = 0;
  while (index + 1 < items.size() && (left -= std::invoke(share, items[index])) >= 0) ++index;
  return index;
}

}  // namespace

void Edit::apply(Page content) const {
  if (kind == kReplace) {
    if (origin.kind == Origin::kZero) {
      std::ranges::fill(content, 0);
    } else {
      origin.texture.fill_page(origin.key, content);
    }
    return;
  }
  Random random(origin.key);
  const size_t size = 1 + random.below(kMaxPatch);
  const auto bytes = content.subspan(random.below(kPageSize - size + 1), size);
  if (kind == kPatch) {
    // The first byte changes for certain, and unpredictably, even where zeros land on zeros.
    bytes[0] ^= 1 + random.below(255);
    origin.texture.fill(random.next(), bytes.subspan(1));
  } else {
    for (uint8_t& byte : bytes) byte ^= 1 + random.below(255);
  }
}

Script::Script(const Spec& spec)
    : spec_(spec),
      seed_(derive(derive(spec.seed, "writes"), spec.name)),
      echo_seed_(derive(derive(spec.seed, "echo"), spec.table)),
      direct_seed_(derive(derive(spec.seed, "direct"), spec.name)),
      longest_run_(std::min(kMaxRun, spec.pages)),
      step_shares_(spec.writes),
      texture_(Texture::with_ratio(spec.compress)),
      hot_pages_(static_cast<uint64_t>(std::ceil(spec.hot * spec.pages))),
      block_pages_(std::gcd(spec.pages, 8)),
      blocks_(spec.pages / block_pages_) {
  for (const Spec::Pool& pool : spec.pools) pools_.emplace_back(spec.seed, pool);

  double& direct = step_shares_[static_cast<size_t>(WriteKind::kDirect)];
  const double mean_run = (1 + longest_run_) / 2.0;
  steps_for_each_write_ = 1 - direct + direct / mean_run;
  direct /= mean_run;

  Random random(seed_);
  first_block_ = random.below(blocks_);
  stride_ = static_cast<uint64_t>(static_cast<double>(blocks_) * 0.6180339887);
  while (std::gcd(stride_, blocks_) != 1) ++stride_;

  const double mean_rate =
      (spec.dirty + spec.burst.dirty * spec.burst.lasts / spec.burst.every) / kPageSize;
  revert_writes_ = std::clamp<uint64_t>(std::llround(mean_rate * kRevertSeconds), 1, kMaxRevert);
  const double echo_rate = mean_rate * spec.writes[static_cast<size_t>(WriteKind::kEcho)];
  position_.echoes = random.below(1 + std::llround(echo_rate * kEchoSpreadSeconds));
}

uint32_t Script::pick_page(Random& random) const {
  if (hot_pages_ == 0 || random.share() >= kHotWrites) return random.below(spec_.pages);
  const uint64_t index = random.below(hot_pages_);
  return (first_block_ + index / block_pages_ * stride_) % blocks_ * block_pages_ +
         index % block_pages_;
}

Origin Script::pick_pool_page(Random& random) const {
  const Pool& pool = pools_[draw(random, spec_.pools, &Spec::Pool::share)];
  return pool.page(pool.pick(random));
}

uint32_t Script::pages_in_run(uint64_t run) const {
  return 1 + Random(derive(direct_seed_, run)).below(longest_run_);
}

Origin Script::page_of_run(uint64_t run, uint32_t index) const {
  return {derive(derive(direct_seed_, run), index), texture_, Origin::kMade};
}

void Script::advance(const std::function<void(const Edit&)>& edit,
                     const std::function<void(const DirectRead&)>& read) {
  Random random(derive(seed_, position_.writes));
  Edit next{Edit::kReplace, false, pick_page(random), {random.next(), texture_, Origin::kMade}};
  const auto kind = static_cast<WriteKind>(draw(random, step_shares_));
  const uint32_t pages = kind == WriteKind::kDirect ? pages_in_run(position_.direct_reads) : 1;
  next.page = std::min(next.page, spec_.pages - pages);

  std::erase_if(position_.reverts, [&](const Revert& revert) {
    const bool overwritten = revert.page >= next.page && revert.page < next.page + pages;
    if (revert.due > position_.writes && !overwritten) return false;
    edit({Edit::kFlipBack, false, static_cast<uint32_t>(revert.page), {revert.key}});
    return true;
  });

  switch (kind) {
    case WriteKind::kDirect:
      read({position_.direct_reads++, next.page});
      position_.writes += pages;
      return;
    case WriteKind::kUntracked:
      next.untracked = true;
      [[fallthrough]];
    case WriteKind::kPatch:
      next.kind = Edit::kPatch;
      break;
    case WriteKind::kFresh:
      break;
    case WriteKind::kPool:
      if (!pools_.empty()) next.origin = pick_pool_page(random);
      break;
    case WriteKind::kEcho:
      next.origin.key = derive(echo_seed_, position_.echoes++);
      break;
    case WriteKind::kZero:
      next.origin = {};
      break;
    case WriteKind::kRevert:
      next.kind = Edit::kFlip;
      position_.reverts.push_back(
          {position_.writes + 1 + random.below(revert_writes_), next.origin.key, next.page});
      break;
  }
  edit(next);
  ++position_.writes;
}

}  // namespace lab
