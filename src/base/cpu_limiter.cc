#include "base/cpu_limiter.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/cpu_quota.h"
#include "base/error.h"

namespace gangway {
namespace {

// To read the process's CPU time, the kernel visits each of its threads.
constexpr Duration kCheckInterval = 2ms;
// The shares of a strict limit. The kernel notices an overdraft only at a tick, so it gets less
// than all. The bucket gets less again, so that the kernel seldom has to stop the loop. See
// journal/cpu-quota.md.
constexpr double kKernelShare = 0.9;
constexpr double kBucketShare = 0.8;
constexpr Duration kReleaseInterval = 100ms;  // for which a new child process may share the quota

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
  changed_.notify_one();
  if (!limit) return;
  if (limit->is_strict) {
    limit->cores *= kBucketShare;
    std::call_once(keeping_quota_, [this] { std::thread(&CpuLimiter::keep_quota, this).detach(); });
  }
  bucket_.emplace(*limit, now(), used());
}

// It has its own thread, outside the quota, so that it can lift a limit that has stopped the rest.
void CpuLimiter::keep_quota() {
  pthread_setname_np(pthread_self(), kExemptThread);
  const auto is_strict = [&] { return limit_ && limit_->is_strict; };
  const auto wanted = [&]() -> std::optional<double> {
    if (!is_strict() || lifts_ > 0) return {};
    return std::min<double>(limit_->cores * kKernelShare, CPU_SETSIZE);
  };
  const auto wait_until = [&](const auto& condition) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, condition);
  };
  for (;;) {
    wait_until(is_strict);
    try {
      const CpuQuota quota;
      for (std::optional<double> cores;;) {
        quota.release_others(kExemptThread);
        std::unique_lock lock(mutex_);
        changed_.wait_for(lock, kReleaseInterval, [&] { return wanted() != cores; });
        const auto before = std::exchange(cores, wanted());
        if (!before && !is_strict()) break;
        lock.unlock();
        if (cores != before) quota.set(cores);
      }
    } catch (const Error& error) {
      spdlog::warn("--cpu holds only on average here, for want of a control group: {}",
                   error.what());
      wait_until(std::not_fn(is_strict));
    }
  }
}

void CpuLimiter::add_lifts(int count) {
  const std::lock_guard lock(mutex_);
  lifts_ += count;
  changed_.notify_one();
}

CpuLimiter::Lifted::Lifted() { cpu_limiter().add_lifts(1); }
CpuLimiter::Lifted::~Lifted() { cpu_limiter().add_lifts(-1); }

// A thread often loses its core as it reads the CPU time. So it does not hold the lock then, which
// a pause needs, and within the limit no other thread waits for its turn.
void CpuLimiter::wait() {
  std::unique_lock in_turn(queue_, std::try_to_lock);
  if (!in_turn && !has_delayed_lately()) return;
  if (!in_turn) in_turn.lock();
  std::unique_lock lock(mutex_);
  if (!bucket_ || now() < next_check_) return;
  lock.unlock();
  const Duration so_far = used();
  lock.lock();
  const Duration delay = bucket_ ? bucket_->delay(now(), so_far) : 0s;
  if (delay > 0s) delayed_until_ = now() + delay;
  if (delay == 0s) next_check_ = now() + kCheckInterval;
  lock.unlock();
  std::this_thread::sleep_for(delay);
}

void CpuLimiter::run_exempt(const std::function<void()>& work) {
  const Duration before = thread_cpu_time();
  work();
  exempt_ += (thread_cpu_time() - before).count();
}

// Never destroyed, since the pools' threads are detached.
CpuLimiter& cpu_limiter() {
  static auto* limiter = new CpuLimiter;
  return *limiter;
}

Duration thread_cpu_time() { return cpu_time(CLOCK_THREAD_CPUTIME_ID); }

size_t usable_cores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

}  // namespace gangway
