#pragma once

#include "base/cpu_budget.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// What the daemon of a host with that many cores may use: the least that the rack's open drains
// allow. Nothing if there is no drain.
std::optional<CpuBudget::Limit> cpu_limit(const proto::RackView& view, size_t cores);

}  // namespace gangway::agent
