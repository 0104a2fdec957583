#pragma once

#include "base/pool.h"
#include "guest/domain_host.h"

namespace gangway::agent {

// Runs one call of libvirt off the loop. Only a few run at once, so that a libvirtd that hangs
// cannot take the threads that the disks need. Loop only.
class Libvirt {
 public:
  explicit Libvirt(guest::DomainHost& host) : host_(host) {}

  template <typename Work>
  Task<std::invoke_result_t<Work, guest::DomainHost&>> run(Work work) {
    const Semaphore::Permit permit = co_await calls_.acquire();
    co_return co_await blocking().run([&] { return work(host_); });
  }

  // For the calls that ask no libvirtd, and so must not wait for those that do.
  template <typename Work>
  Task<std::invoke_result_t<Work, guest::DomainHost&>> peek(Work work,
                                                            Priority priority = Priority::kNormal) {
    co_return co_await blocking().run([&] { return work(host_); }, priority);
  }

 private:
  guest::DomainHost& host_;
  Semaphore calls_{8};
};

}  // namespace gangway::agent
