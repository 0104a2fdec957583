#pragma once

#include "rack/member.h"
#include "sim/world.h"

namespace gangway::sim {

// Null until that daemon has started.
rack::Member* member_of(const Process* daemon);

}  // namespace gangway::sim
