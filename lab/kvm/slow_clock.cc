// Loaded into the emulator, to slow its timers by the factor in GANGWAY_KVM_CLOCK_SLOWER_BY. `run`
// tells the emulated host's kernel the same of its processor's counter. If the two disagreed, each
// of that kernel's timers would fire early, and dozens of times.
#include <dlfcn.h>
#include <poll.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;
// The real kernel is given deadlines on this clock, and they must not lie in its past.
constexpr int64_t kAhead = kSecond * kSecond;

int64_t factor() {
  static const int64_t value = std::atoi(std::getenv("GANGWAY_KVM_CLOCK_SLOWER_BY"));
  return value;
}

int64_t nanoseconds(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }
timespec to_time(int64_t count) { return {count / kSecond, count % kSecond}; }

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, __func__));
  const int status = real(clock, time);
  if (clock == CLOCK_MONOTONIC) *time = to_time(kAhead + nanoseconds(*time) / factor());
  return status;
}

extern "C" int ppoll(pollfd* files, nfds_t count, const timespec* limit, const sigset_t* mask) {
  static const auto real = reinterpret_cast<decltype(&ppoll)>(dlsym(RTLD_NEXT, __func__));
  if (limit == nullptr || limit->tv_sec > 3600) return real(files, count, limit, mask);
  const timespec longer = to_time(nanoseconds(*limit) * factor());
  return real(files, count, &longer, mask);
}
