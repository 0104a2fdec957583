#pragma once

#include <mutex>

namespace gangway {

// Makes the pools' heavy jobs run one at a time, and after the loop, while that is starved of CPU
// time. Call it before such a job, and hold the result until the job has ended. Any thread but the
// loop.
//
// Under a CPU quota the kernel serves busy cores in turn, whatever their threads' priorities. So
// with many busy threads the loop may not run for seconds, and its peers take the host for dead
// (journal/slow-hosts.md).
[[nodiscard]] std::unique_lock<std::mutex> give_way_to_starved_loop();

// While one of these exists, ordinary heavy jobs all but stop. It is for reading all of a
// paused guest: a worse nice value alone still leaves other moves a quarter of the cores.
struct CoresReserved {
  CoresReserved();
  CoresReserved(const CoresReserved&) = delete;
  ~CoresReserved();
};
void give_way_to_reservations();  // before such a job

}  // namespace gangway
