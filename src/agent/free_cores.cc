#include "agent/free_cores.h"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace gangway::agent {
namespace {

constexpr Duration kShortestLook = 150ms;  // the kernel counts in hundredths of a second

double idle_seconds() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::ifstream stat("/proc/stat");
  std::string line;
  std::getline(stat, line);  // the sum of all cores
  uint64_t ticks = 0;
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    uint64_t core = 0, user = 0, nice = 0, system = 0, idle = 0, io_wait = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> io_wait;
    if (CPU_ISSET(core, &allowed)) ticks += idle + io_wait;
  }
  return 1.0 * ticks / sysconf(_SC_CLK_TCK);
}

}  // namespace

void FreeCores::look() {
  if (looked_at_ && now() < *looked_at_ + kShortestLook) return;
  const double idle = idle_seconds();
  if (looked_at_) free_ = (idle - idle_seconds_) / to_seconds(now() - *looked_at_);
  idle_seconds_ = idle;
  looked_at_ = now();
}

}  // namespace gangway::agent
