#pragma once

#include <cstdint>

namespace gangway::sim {

// One seed's run, in the current directory: makes a cluster and its guests, drains racks while
// faults strike, and demands that all comes right once they stop. Ends the process if not.
// With `full_uplinks`, the guests are large and the reserve is a small part of the cap.
void run_workload(uint64_t seed, bool full_uplinks);

// The same for drains that stall, or are very slow: see stalls.h.
void run_stall_workload(uint64_t seed);

// The same with no fault: drains are paused and cancelled at random moments, and half of them have
// sources on slow links. No page may be lost in flight, or cross again.
void run_steering_workload(uint64_t seed);

// The same for a throttled guest whose move ends: see throttles.h.
void run_throttle_workload(uint64_t seed);

// The same for one pair of faults, which chance alone seldom draws: in a pause, the destination's
// disk hangs or dies for good, and its mirror loses power before it has synced.
void run_dead_disk_workload(uint64_t seed);

// A move's hosts lose their way to the ledger, or their threads hang, for half a minute from some
// moment of a pause. Their leaders still hear from them.
void run_standstill_workload(uint64_t seed);

// Demands that every emulated guest soon runs, with two whole replicas of its image.
void await_emulated_calm();

}  // namespace gangway::sim
