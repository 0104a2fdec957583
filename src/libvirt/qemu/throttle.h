#pragma once

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/units.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

std::vector<pid_t> find_processor_threads(const guest::Process& qemu);  // none if it has ended

// Slows a QEMU guest, by holding the threads of its virtual processors for a share of every 10 ms.
//
// A small child process holds them as a debugger does, so the kernel lets them go when that ends.
// The kernel kills it if this daemon dies, and by a timer when the throttle expires. So the
// throttle ends even if both processes are stopped. A quota in the domain's cgroup would outlast
// the daemon, and libvirt changes none during a migration. QEMU's other threads run on, so its
// monitor and its devices still answer. Any thread may call.
class Throttle {
 public:
  explicit Throttle(guest::Process qemu);
  ~Throttle();

  // As Departure::set_throttle(). Throws Error if the threads cannot be found or held.
  void set(double share, Time until = {});

 private:
  struct Tracer;

  const guest::Process qemu_;
  std::mutex mutex_;  // for the rest
  std::unique_ptr<Tracer> tracer_;
  std::thread parent_;  // of the child, for which it waits
};

}  // namespace gangway::libvirt
