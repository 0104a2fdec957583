#include "base/cpu_throttle.h"

#include <sched.h>

#include <thread>

#include "base/async.h"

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

Duration CpuThrottle::used() const {
  return cpu_time(CLOCK_PROCESS_CPUTIME_ID) - Duration(exempt_.load());
}

void CpuThrottle::set_limit(std::optional<CpuBudget::Limit> limit) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(limit_, limit) == limit) return;
  budget_.reset();
  if (limit) budget_.emplace(*limit, now(), used());
}

void CpuThrottle::wait() {
  const std::lock_guard in_turn(queue_);
  std::unique_lock lock(mutex_);
  if (!budget_ || now() < next_check_) return;
  const Duration delay = budget_->delay(now(), used());
  if (delay == 0s) next_check_ = now() + kCheckInterval;
  lock.unlock();
  std::this_thread::sleep_for(delay);
}

void CpuThrottle::run_exempt(const std::function<void()>& work) {
  const Duration before = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  work();
  exempt_ += (cpu_time(CLOCK_THREAD_CPUTIME_ID) - before).count();
}

// Never destroyed, since the pools' threads are detached.
CpuThrottle& cpu_throttle() {
  static auto* throttle = new CpuThrottle;
  return *throttle;
}

size_t usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

}  // namespace gangway
