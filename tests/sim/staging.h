#pragma once

#include "proto/api.pb.h"
#include "sim/world.h"

namespace gangway::sim {

// With --staging: stages a rack once or twice, and returns when its drain is to begin. That may be
// in the middle of a round, or long after the last. Faults are the caller's to strike.
void stage_if_asked(const std::string& rack, uint64_t cap);

// Ends the open stagings, and returns their last reports.
std::vector<api::Drain> cancel_stagings();

}  // namespace gangway::sim
