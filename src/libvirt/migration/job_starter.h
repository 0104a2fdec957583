#pragma once

#include <mutex>

#include "libvirt/migration/hold.h"
#include "libvirt/migration/phases.h"

namespace gangway::libvirt {

// Begins a running domain's migration jobs, for its moves and for dry runs. Any thread may call.
// The calls block for a bounded time, and throw Error.
class JobStarter {
 public:
  JobStarter(std::string uri, std::string uuid, std::string name, Hold hold)
      : uri_(std::move(uri)),
        uuid_(std::move(uuid)),
        name_(std::move(name)),
        hold_(std::move(hold)) {}

  // A move has this while it calls begin(), or a dry run's job could make that fail.
  [[nodiscard]] std::unique_lock<std::mutex> take_turn() { return std::unique_lock(beginning_); }

  // `Job` is a SourceJob or an Attempt.
  template <typename Job, typename... More>
  std::shared_ptr<Job> begin(const More&... more) {
    std::shared_ptr<Job> job;
    unless_others_have_one([&] { job = std::make_shared<Job>(uri_, uuid_, more...); });
    return job;
  }
  // Ends a job in which nothing was done. `job` must be the last pointer to it.
  void drop(std::shared_ptr<void> job) const;

  // Only Begin tells, as of a block job or a device that cannot migrate. So this begins a job for a
  // moment, unless the domain has one.
  std::string why_libvirt_refuses();

  // Calls `begin`, which begins a job of any kind, or throws if the domain keeps another's.
  void unless_others_have_one(const std::function<void()>& begin) const;

 private:
  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const Hold hold_;
  std::mutex trying_;  // keeps two dry runs from taking each other's job for a move's
  std::mutex beginning_;
};

}  // namespace gangway::libvirt
