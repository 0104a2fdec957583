#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace gangway {

struct CpuLimit {
  static constexpr double kMinCores = 0.25;  // the loop needs some in any case

  double cores = 0;
  Duration burst{};        // for how long unused cores are saved up
  bool is_strict = false;  // it holds in each second, and not only on average

  bool operator==(const CpuLimit&) const = default;
};

// A token bucket of CPU time. A state machine without I/O.
class CpuBucket {
 public:
  // `used` is all the CPU time that has counted so far. The bucket starts full.
  CpuBucket(CpuLimit limit, Time now, Duration used);

  // How long work must wait until the use is within the limit again.
  Duration delay(Time now, Duration used);

  // Work that cannot wait, such as a pause, may overdraw the bucket. No more than this is paid
  // back, so that other work always goes on.
  static constexpr Duration kMaxDelay = 500ms;

 private:
  CpuLimit limit_;
  Time updated_;
  Duration used_;
  double core_seconds_;
};

// Keeps this whole process within a number of cores on average, by delaying the pools' heavy work.
// The loop, the kernel's work for the process and urgent jobs count, but are not delayed. For a
// strict limit the kernel also stops the whole process, just above that average. Any thread.
class CpuLimiter {
 public:
  // Threads of this name are outside the kernel's limit.
  static constexpr char kExemptThread[] = "gangway-idle";

  // Lifts the kernel's limit while it lives. It is held for a guest that stands still.
  struct Lifted {
    Lifted();
    Lifted(const Lifted&) = delete;
    ~Lifted();
  };

  void set_limit(std::optional<CpuLimit> limit);

  // Blocks the calling thread while the process is over its limit.
  void wait();
  bool has_delayed_lately() const { return now() < delayed_until_.load() + 200ms; }
  // Runs work whose CPU time does not count.
  void run_exempt(const std::function<void()>& work);

 private:
  Duration used() const;
  void add_lifts(int count);
  void keep_quota();

  std::atomic<Time> delayed_until_;
  std::mutex queue_;  // threads wait one at a time, so that each sees what the last one has used
  std::mutex mutex_;
  std::optional<CpuLimit> limit_;
  std::optional<CpuBucket> bucket_;
  Time next_check_;
  int lifts_ = 0;
  std::condition_variable changed_;  // `limit_` or `lifts_`
  std::once_flag keeping_quota_;
  std::atomic<Duration::rep> exempt_ = 0;
};

CpuLimiter& cpu_limiter();
size_t usable_cores();
Duration thread_cpu_time();  // that the calling thread has used

}  // namespace gangway
