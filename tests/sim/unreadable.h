// Makes records of the store unreadable, of every kind, and repairs each after a while.
#pragma once

#include "sim/world.h"

namespace gangway::sim {

// It goes on for as long as `goes_on` says. The last record is repaired up to 15 s later.
void damage_records_now_and_then(const std::function<bool()>& goes_on);

bool was_unreadable_before(const std::string& key, Time time);

}  // namespace gangway::sim
