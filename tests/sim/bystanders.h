// Pauses in a rack whose hosts stall. No stall is long enough to count as a failure, so none
// excuses a resend.
#pragma once

#include <cstdint>

namespace gangway::sim {

// Drains domains into a rack of 32 hosts, all of which stall at random. The seed chooses how often,
// and how many written pages other domains write too. The last line of its log counts the pauses.
void run_bystander_workload(uint64_t seed);

// Cases, as in cases.h.
void stall_a_bystander_in_a_pause(uint64_t seed);
void stall_a_leader_in_a_long_pause(uint64_t seed);
void slow_a_source_for_a_while(uint64_t seed);
void drain_a_source_with_one_core(uint64_t seed);
void race_for_a_stalled_servers_pages(uint64_t seed);

}  // namespace gangway::sim
