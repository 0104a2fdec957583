#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/cpu_budget.h"

namespace gangway {

// Keeps this whole process within a number of cores, by delaying the pools' heavy work. The loop,
// the kernel's work for the process and urgent jobs count, but are never delayed. Any thread.
class CpuThrottle {
 public:
  void set_limit(std::optional<CpuBudget::Limit> limit);

  // Blocks the calling thread while the process is over its limit.
  void wait();
  // Runs work whose CPU time does not count.
  void run_exempt(const std::function<void()>& work);

 private:
  Duration used() const;

  std::mutex queue_;  // threads wait one at a time, so that each sees what the last one has used
  std::mutex mutex_;
  std::optional<CpuBudget::Limit> limit_;
  std::optional<CpuBudget> budget_;
  Time next_check_;
  std::atomic<Duration::rep> exempt_ = 0;
};

CpuThrottle& cpu_throttle();
size_t usable_cores();

}  // namespace gangway
