#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "guest/process/process.h"

namespace gangway::guest::libvirt {

// Slows a QEMU guest, by holding the threads of its virtual processors for a share of every 10 ms.
//
// It holds them as a debugger does, so the kernel lets them go if this daemon dies. A quota in the
// domain's cgroup would outlast the daemon, and libvirt changes none during a migration. QEMU's
// other threads run on, so its monitor and its devices still answer. Any thread may call.
class Throttle {
 public:
  explicit Throttle(Process qemu) : qemu_(std::move(qemu)) {}
  ~Throttle();

  // As Departure::set_throttle(). Throws Error if the threads cannot be found or held.
  void set(double share);

 private:
  void run(const std::vector<pid_t>& threads);

  const Process qemu_;
  std::mutex setting_;  // for thread_
  std::thread thread_;

  std::mutex mutex_;  // for the rest
  std::condition_variable changed_;
  double share_ = 0;
  Time expires_;
  bool is_running_ = false;
};

}  // namespace gangway::guest::libvirt
