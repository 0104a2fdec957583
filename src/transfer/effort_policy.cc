#include "transfer/effort_policy.h"

#include <algorithm>

namespace gangway::transfer {
namespace {

// With more of the cap idle than this, a level costs more time than its bytes save.
constexpr double kBreakEvenIdleShare = 0.1;
// Plain compression has no lower level to fall to, so the way back from it is short.
constexpr int64_t kMinEffort = EffortPolicy::kPagesPerLevel * 3 / 4;

}  // namespace

std::optional<EffortPolicy::Level> EffortPolicy::choose(size_t pages) {
  const auto count = static_cast<int64_t>(pages);
  if (effort_ < kPagesPerLevel) return std::nullopt;
  if (trial_left_ > 0) {
    trial_left_ -= count;
    until_probe_ = count * kProbeRatio / 4;
    return effort_ < 2 * kPagesPerLevel ? Level::kFast : Level::kThorough;
  }
  until_probe_ -= count;
  if (until_probe_ > 0) return std::nullopt;
  until_probe_ = count * kProbeRatio;
  return Level::kFast;
}

void EffortPolicy::on_reply(size_t pages, double idle_share) {
  effort_ += static_cast<int64_t>(pages * (1 - idle_share / kBreakEvenIdleShare));
  effort_ = std::clamp<int64_t>(effort_, kMinEffort, 3 * kPagesPerLevel);
}

void EffortPolicy::on_ack(size_t bytes, size_t plain_bytes) {
  if (bytes < (1 - kMinSaving) * plain_bytes) trial_left_ = kTrial;
}

}  // namespace gangway::transfer
