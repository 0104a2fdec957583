#pragma once

#include "base/cpu_limiter.h"
#include "proto/rack.pb.h"

namespace gangway::agent {

// What the daemon of a host with that many cores may use: the least that the rack's open drains
// allow. Nothing if there is no drain.
std::optional<CpuLimit> cpu_limit(const proto::RackView& view, size_t cores);

}  // namespace gangway::agent
