#include "sim/catalog.h"

#include <array>

#include "sim/administrators.h"
#include "sim/bystanders.h"
#include "sim/cases.h"
#include "sim/domains.h"
#include "sim/local_disks.h"
#include "sim/lost_hosts.h"
#include "sim/timed.h"
#include "sim/workload.h"

namespace gangway::sim {
namespace {

// The rare paths of each workload.
constexpr std::array kEmulatedPaths = {
    "a base was in another guest",
    "a base was in the same guest",
    "a base was missing or wrong",
    "a replica of an image was made again",
    "a coordinator was asked after it had been replaced",
    "a drain filled a vault",
    "a guest resumed at its source",
    "a guest was rebooted",
    "a guest was restored",
    "a guest was restored from its paused instance",
    "a guest was slowed",
    "a host disputed the store",
    "a loss of power dropped unsynced writes",
    "a move lost both its copies before its commit",
    "a move was aborted: CANCELLED",
    "a move was aborted: NO_ROOM",
    "a move was aborted: PAUSE",
    "a move was redirected after pages had crossed",
    "a move was redirected in its rounds",
    "a page crossed as a delta",
    "a page was resent, and counted",
    "a pause read all memory",
    "a pause read only what was written",
    "a pause was cancelled",
    "a direct read landed after the scan that reported it",
    "a device came during a move",
    "a page was discarded during a move",
    "an image had a patch",
    "an image was saved by repair",
    "a paused guest was adopted",
    "a rack's leader was challenged",
    "a rack's leader was replaced",
    "a cache was loaded again after a compaction",
    "a slow host was noticed",
    "a source failed before its check",
    "a transaction took effect after its caller had gone",
    "fault: a coordinator without racks",
    "fault: a host without a mark met a wrong store",
    "fault: an empty store",
    "fault: disk that fails its syncs",
    "fault: disk that hangs",
    "fault: disk that is dead",
    "fault: disk that is read-only",
    "fault: an older store",
    "pages were lost in flight",
    "the coordinator was replaced",
    "the sweep found a missed write",
};

constexpr std::array kStallPaths = {"a drain stalled, and gave up",
                                    "a slow drain outlasted the limit"};

constexpr std::array kDomainPaths = {"a destination gave a domain back",
                                     "a domain returned from a host that was off",
                                     "a held domain was adopted",
                                     "a page cache was taken over",
                                     "a rack was called safe",
                                     "a suspended domain moved",
                                     "others migrated a domain",
                                     "others stopped a moving domain",
                                     "a move file refused a start",
                                     "a move's winner made up for an autostart",
                                     "others edited a moving domain",
                                     "fault: blackout",
                                     "a guest was listed as paused",
                                     "a guest was listed as suspended",
                                     "others migrated a domain in a rack that was cut off"};

constexpr std::array kLocalDiskPaths = {"a backup was accepted", "a boot found no disk",
                                        "a local disk moved",    "a loser kept its disk",
                                        "a move was ABORTED",    "old disks were refused"};

constexpr std::array kRunningDiskPaths = {"a boot found no disk", "a fault met a torn copy",
                                          "a local disk moved", "a move was ABORTED"};

constexpr std::array kLostHostPaths = {
    "a domain returned from a host that was off", "a domain was settled", "a settle was refused",
    "a lost host was forgotten", "a move's winner made up for an autostart"};

constexpr std::array kFullUplinkPaths = {"an uplink was over 80% full"};

constexpr std::array kDeadDiskPaths = {"an image was given up"};

constexpr std::array kStandstillPaths = {"a guest was listed as paused"};

constexpr std::array kThrottlePaths = {"a throttled guest stayed", "a silence ended a throttle"};

constexpr std::array kSteeringPaths = {"a drain with no fault was cancelled",
                                       "a drain with no fault was paused",
                                       "a stream stood still on a crowded link"};

constexpr std::array kAdministratorPaths = {"a check scheduled a reboot",
                                            "a colleague repeated a roll",
                                            "a command queued a reboot",
                                            "a command scheduled a reboot",
                                            "a domain was settled",
                                            "a drain joined a colleague's",
                                            "a drain was cancelled",
                                            "a guest returned",
                                            "a host was forgotten",
                                            "a move into a place that was called safe was refused",
                                            "a place was given up, but not by all",
                                            "a reply was lost, and its request repeated",
                                            "a request outlived its client",
                                            "a roll followed the faults",
                                            "a roll stopped for CHECK",
                                            "a roll stopped for COMMAND",
                                            "a roll stopped for GUESTS",
                                            "a roll stopped for HOSTS",
                                            "a roll was CANCELLED",
                                            "a roll was DONE",
                                            "a roll went on with --ran",
                                            "a roll went on with --rerun",
                                            "a roll's first request came again late",
                                            "a settle named a place that was called safe",
                                            "an uncordon was forced",
                                            "fault: the coordinator",
                                            "two administrators relied on one place"};

// Each but the first is off because it replaces the default. Use it for a campaign after a change
// to what it tests. What each has found is in journal/:
//   --administrators  see simulated-administrators.md
//   --emulated     see simulator.md
//   --stalls       five seeds showed a drain that outlasted its limit (stalls.md, and
//                  bugs/drain-outlasts-its-limit-on-a-hung-mirror.md)
//   --dead-disk    all 20 seeds fail without bugs/move-behind-a-dead-disk-never-commits.md's fix
//   --full-uplinks nothing yet (bugs/simulator-fills-an-uplink-only-by-chance.md)
//   --standstills  not measured (bugs/guest-that-stands-still-is-listed-as-running.md)
//   --steering     not measured (resends.md)
constexpr Workload kWorkloads[] = {
    {"", "By default: libvirt's domains, and an administrator who uses virsh", run_domain_workload,
     kDomainPaths, 300},
    {"--administrators", "Two or three administrators drain, roll and uncordon the same racks",
     run_administrator_workload, kAdministratorPaths, 200},
    {"--lost-hosts", "A host is lost in a move, and its domain is settled", run_lost_host_workload,
     kLostHostPaths, 200},
    {"--local-disks", "A shut-off domain moves with its local disk", run_local_disk_workload,
     kLocalDiskPaths, 100},
    {"--running-disks", "A running domain moves with a local disk that it keeps writing",
     run_running_disk_workload, kRunningDiskPaths, 100},
    {"--emulated", "Emulated guests, with their images. All that follow have those too",
     [](uint64_t seed) { run_workload(seed, /*full_uplinks=*/false); }, kEmulatedPaths, 1000},
    {"--full-uplinks", "The same faults, while pages fill most of the cap",
     [](uint64_t seed) { run_workload(seed, /*full_uplinks=*/true); }, kFullUplinkPaths, 30},
    {"--stalls", "Faults that last until the drain ends, and very slow drains", run_stall_workload,
     kStallPaths, 100},
    {"--dead-disk", "A destination's disk fails for good, and its mirror too",
     run_dead_disk_workload, kDeadDiskPaths, 20},
    {"--standstills", "Long faults in a pause, which leave the hosts live", run_standstill_workload,
     kStandstillPaths, 50},
    {"--steering", "No faults, but pauses, cancellations and slow links", run_steering_workload,
     kSteeringPaths, 200},
    {"--throttles", "The move of a throttled guest ends, and the guest stays",
     run_throttle_workload, kThrottlePaths, 20},
    {"--timed", "No faults, but uneven hosts and guests; it logs the drain's time",
     run_timed_workload},
    {"--bystanders",
     "Domains enter a rack of 32 hosts that stall; it logs how many pauses they had",
     run_bystander_workload},
};

constexpr Case kCases[] = {
    {"FullUplink", fill_an_uplink, "an uplink was filled"},
    {"NewLeader", replace_a_leader, "a change of leader was timed"},
    {"NewLeaderOfAFullRack", replace_the_leader_of_a_full_rack, "a change of leader was timed"},
    {"StrandedBytes", strand_bytes_between_leaders, "bytes were stranded between leaders"},
    {"HangBeforeAPause", hang_before_a_pause, "a source's threads hung just before its pause"},
    {"RefusedCopy", refuse_a_copy, "a drain gave up on a copy that full disks refused"},
    {"ReturnAndDeparture", return_one_guest_as_another_leaves,
     "one guest returned as another left, and the drain gave up"},
    {"RestoreOnAHungDisk", restore_on_a_hung_disk, "a guest was restored on a disk that hangs"},
    {"RestoreOnAnEmptyAndFullDisk", restore_on_an_empty_and_full_disk,
     "a guest was restored on an empty and full disk"},
    {"SourceLostBesideAnOldList", lose_a_source_beside_an_old_list,
     "a source that lost power beside an old list kept its autostart"},
    {"DestinationLostBesideAnOldList", lose_a_destination_beside_an_old_list,
     "a source kept a lost domain beside an old list"},
    {"ResendOfAReplica", resend_a_replica, "a page was resent, and counted"},
    {"ResendOfAReplicaTakenUpLate", resend_a_replica_under_two_coordinators,
     "a new coordinator counted the resends of a replica"},
    {"ReplicaLostInFlight", lose_a_replicas_pages_in_flight,
     "a replica's pages were lost in flight, and the report said so"},
    {"ResendOfADomain", resend_a_domains_pages, "a page was resent, and counted"},
    {"ResendAfterAStaging", resend_staged_pages, "a page was resent, and counted"},
    {"ResendToAnUnreadableHost", resend_to_an_unreadable_host,
     "a resend to a host with an unreadable record was counted"},
    {"Silence", outwait_a_silence, "a move outwaited a silence"},
    {"SilenceAtTheStart", outwait_a_silence_at_the_start,
     "a move outwaited a silence at its start"},
    {"SilentForOneSource", doubt_a_sources_word, "a host that one source had lost got a guest"},
    {"SilenceInAPause", outwait_a_silence_in_a_pause,
     "a move outwaited a silence that began in its pause"},
    {"ClaimsOfASilentMove", go_around_a_silence, "a move took over the claims of a silent one"},
    {"CapAfterASilence", mend_a_path_into_a_full_uplink, "a path mended into a full uplink"},
    {"LoweredCap", lower_the_cap_of_a_full_uplink, "a lowered cap was kept"},
    {"CapAfterASilentMove", mend_a_moves_path_into_a_full_uplink,
     "a move's path mended into a full uplink"},
    {"SlowSource", outwait_a_slow_source,
     "a domain saved its last stop until its source had recovered"},
    {"StalledBystander", stall_a_bystander_in_a_pause,
     "a pause did not wait for a stalled dedup server"},
    {"StalledLeader", stall_a_leader_in_a_long_pause, "a pause did not wait for a stalled leader"},
    {"SourceSlowForAWhile", slow_a_source_for_a_while,
     "a pause waited until its source had recovered"},
    {"SourceWithOneCore", drain_a_source_with_one_core,
     "pauses took turns at their source's only core"},
    {"BypassRaces", race_for_a_stalled_servers_pages, "pauses raced for a stalled server's pages"},
    {"LostHostOfAMove", end_the_move_of_a_lost_host, "the move of a lost host ended in time"},
    {"RebootedSource", reboot_a_source, "a domain that went down in its move was named"},
    {"RestartedDestination", restart_a_destination, "pulled pages outlasted their daemon"},
};

}  // namespace

std::span<const Case> all_cases() { return kCases; }

std::span<const Workload> all_workloads() { return kWorkloads; }

}  // namespace gangway::sim
