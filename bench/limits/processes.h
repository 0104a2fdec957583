// For the benchmarks that run daemons as processes on loopback.
#pragma once

#include <fmt/format.h>
#include <sys/types.h>

#include <ctime>
#include <string>

namespace gangway {

inline std::string address(pid_t parent, int host) {
  return fmt::format("127.{}.{}.{}:7420", parent / 256 % 256, parent % 256, host);
}

inline double cpu_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  clock_getcpuclockid(process, &clock);
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

}  // namespace gangway
