// Scripted cases: each forces one order of faults that chance draws too seldom. The seed draws only
// the rest. catalog.cc names the path that each must take, and the ordinary audits judge it.
#pragma once

#include <cstdint>

namespace gangway::sim {

// With emulated guests.
void hang_before_a_pause(uint64_t seed);
void refuse_a_copy(uint64_t seed);
void return_one_guest_as_another_leaves(uint64_t seed);
void restore_on_a_hung_disk(uint64_t seed);
void restore_on_an_empty_and_full_disk(uint64_t seed);
void resend_a_replica(uint64_t seed);
void resend_a_replica_under_two_coordinators(uint64_t seed);
void lose_a_replicas_pages_in_flight(uint64_t seed);

// With domains.
void lose_a_source_beside_an_old_list(uint64_t seed);
void lose_a_destination_beside_an_old_list(uint64_t seed);
void resend_a_domains_pages(uint64_t seed);
void resend_to_an_unreadable_host(uint64_t seed);
void resend_staged_pages(uint64_t seed);

// With a domain's move, one of whose ends is away for a while.
void outwait_a_silence(uint64_t seed);
void outwait_a_silence_at_the_start(uint64_t seed);
void outwait_a_silence_in_a_pause(uint64_t seed);
void go_around_a_silence(uint64_t seed);
void doubt_a_sources_word(uint64_t seed);
void mend_a_moves_path_into_a_full_uplink(uint64_t seed);
void outwait_a_slow_source(uint64_t seed);
void end_the_move_of_a_lost_host(uint64_t seed);
void reboot_a_source(uint64_t seed);
void restart_a_destination(uint64_t seed);

// With only leaders and senders.
void fill_an_uplink(uint64_t seed);
void replace_a_leader(uint64_t seed);
void replace_the_leader_of_a_full_rack(uint64_t seed);
void strand_bytes_between_leaders(uint64_t seed);
void mend_a_path_into_a_full_uplink(uint64_t seed);
void lower_the_cap_of_a_full_uplink(uint64_t seed);

}  // namespace gangway::sim
