#include "base/cpu_budget.h"

#include <algorithm>

namespace gangway {

CpuBudget::CpuBudget(Limit limit, Time now, Duration used)
    : limit_(limit),
      updated_(now),
      used_(used),
      core_seconds_(limit.cores * to_seconds(limit.burst)) {}

Duration CpuBudget::delay(Time now, Duration used) {
  core_seconds_ += limit_.cores * to_seconds(now - std::exchange(updated_, now)) -
                   to_seconds(used - std::exchange(used_, used));
  core_seconds_ = std::clamp(core_seconds_, -limit_.cores * to_seconds(kMaxDelay),
                             limit_.cores * to_seconds(limit_.burst));
  return from_seconds(std::max(0.0, -core_seconds_ / limit_.cores));
}

}  // namespace gangway
