// Stands in for dedup/holder_process.cc.
#pragma once

#include "dedup/cache_holder.h"
#include "sim/world.h"

namespace gangway::sim {

std::unique_ptr<dedup::CacheHolder> open_cache_holder(Machine& machine);  // for its new daemon

bool holds_a_cache(const Machine& machine);
void drop_held_caches(const Machine& machine);  // as a loss of power does
// Changes some bytes of their pages, and cuts their labels short.
void tear_held_caches(const Machine& machine);

}  // namespace gangway::sim
