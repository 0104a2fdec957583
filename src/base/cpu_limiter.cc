#include "base/cpu_limiter.h"

#include <sched.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace gangway {
namespace {

// To read the process's CPU time, the kernel visits each of its threads.
constexpr Duration kCheckInterval = 2ms;

Duration cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

CpuBucket::CpuBucket(CpuLimit limit, Time now, Duration used)
    : limit_(limit),
      updated_(now),
      used_(used),
      core_seconds_(limit.cores * to_seconds(limit.burst)) {}

Duration CpuBucket::delay(Time now, Duration used) {
  core_seconds_ += limit_.cores * to_seconds(now - std::exchange(updated_, now)) -
                   to_seconds(used - std::exchange(used_, used));
  core_seconds_ = std::clamp(core_seconds_, -limit_.cores * to_seconds(kMaxDelay),
                             limit_.cores * to_seconds(limit_.burst));
  return from_seconds(std::max(0.0, -core_seconds_ / limit_.cores));
}

Duration CpuLimiter::used() const {
  return cpu_time(CLOCK_PROCESS_CPUTIME_ID) - Duration(exempt_.load());
}

void CpuLimiter::set_limit(std::optional<CpuLimit> limit) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(limit_, limit) == limit) return;
  bucket_.reset();
  if (limit) bucket_.emplace(*limit, now(), used());
}

void CpuLimiter::wait() {
  const std::lock_guard in_turn(queue_);
  std::unique_lock lock(mutex_);
  if (!bucket_ || now() < next_check_) return;
  const Duration delay = bucket_->delay(now(), used());
  if (delay == 0s) next_check_ = now() + kCheckInterval;
  lock.unlock();
  std::this_thread::sleep_for(delay);
}

void CpuLimiter::run_exempt(const std::function<void()>& work) {
  const Duration before = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  work();
  exempt_ += (cpu_time(CLOCK_THREAD_CPUTIME_ID) - before).count();
}

// Never destroyed, since the pools' threads are detached.
CpuLimiter& cpu_limiter() {
  static auto* limiter = new CpuLimiter;
  return *limiter;
}

size_t usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

}  // namespace gangway
