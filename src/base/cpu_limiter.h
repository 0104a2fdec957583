#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace gangway {

struct CpuLimit {
  static constexpr double kMinCores = 0.25;  // the loop needs some in any case

  double cores = 0;
  Duration burst{};  // for how long unused cores are saved up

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

// Keeps this whole process within a number of cores, by delaying the pools' heavy work. The loop,
// the kernel's work for the process and urgent jobs count, but are never delayed. Any thread.
class CpuLimiter {
 public:
  void set_limit(std::optional<CpuLimit> limit);

  // Blocks the calling thread while the process is over its limit.
  void wait();
  // Runs work whose CPU time does not count.
  void run_exempt(const std::function<void()>& work);

 private:
  Duration used() const;

  std::mutex queue_;  // threads wait one at a time, so that each sees what the last one has used
  std::mutex mutex_;
  std::optional<CpuLimit> limit_;
  std::optional<CpuBucket> bucket_;
  Time next_check_;
  std::atomic<Duration::rep> exempt_ = 0;
};

CpuLimiter& cpu_limiter();
size_t usable_cores();

}  // namespace gangway
