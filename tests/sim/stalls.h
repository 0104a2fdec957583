// Checks the rule that every drain ends: one that makes no progress says what it waits for within
// 10 s and gives up after 2 minutes, and one that is only slow never gives up.
#pragma once

#include "proto/api.pb.h"
#include "sim/world.h"

namespace gangway::sim {

// Drains r1 into r2, and holds that drain to the rule until it has ended.
api::Drain drain_under_the_rule(uint64_t cap);

// Drains a host that runs no guest, and returns the report.
api::Drain drain_replicas_of(const std::string& host, uint64_t cap);

// Drains as drain_under_the_rule() does, while some faults last until that drain has ended. Then it
// undoes them.
void drain_under_lasting_faults(uint64_t cap);

// In a cluster without guests: moves one guest, and then one replica of its image, each of which
// takes over 2 minutes at the lowest cap.
void drain_slowly();

}  // namespace gangway::sim
