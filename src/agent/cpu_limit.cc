#include "agent/cpu_limit.h"

#include <algorithm>

namespace gangway::agent {
namespace {

// By default the guests keep most of a host. Hosts of 8 cores used up to 35% in steady drains, and
// 70% for their first 20 s, while they provided their new guests' memory.
constexpr double kDefaultShare = 0.45;
constexpr Duration kDefaultBurst = 20s;
// An administrator's own limit holds in each second.
constexpr Duration kBurst = 20ms;

}  // namespace

std::optional<CpuLimit> cpu_limit(const proto::RackView& view, size_t cores) {
  std::optional<CpuLimit> least;
  for (const proto::Gang& gang : view.gangs()) {
    const CpuLimit limit = gang.cpu_cores() >= CpuLimit::kMinCores
                               ? CpuLimit{gang.cpu_cores(), kBurst, /*is_strict=*/true}
                               : CpuLimit{std::max(1.0, kDefaultShare * cores), kDefaultBurst};
    // A lower average must not replace a limit that holds in each second.
    const double fewest = std::min(limit.cores, least.value_or(limit).cores);
    if (!least || limit.is_strict) least = limit;
    least->cores = fewest;
  }
  return least;
}

}  // namespace gangway::agent
