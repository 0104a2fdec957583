#pragma once

#include <mutex>
#include <thread>

#include "guest/libvirt/migration/phases.h"

namespace gangway::guest::libvirt {

// Keeps others from resuming a held domain. A move's own job does that, but ends when this daemon
// or libvirtd restarts. The keeper then begins another job, which does nothing. Any thread may
// call.
class Keeper {
 public:
  Keeper(std::string uri, std::string uuid) : uri_(std::move(uri)), uuid_(std::move(uuid)) {}

  // These begin a job if the domain is paused and has none. A failure is only logged. The second
  // returns at once, and may be called once, before any other call.
  void take();
  void take_soon();

  // These end the job, if there is one. The first leaves the domain paused. The second is as
  // SourceJob::stop_domain(), and returns whether it has done that.
  void release();
  bool stop_domain(bool undefine);

 private:
  void take_locked();
  std::unique_ptr<SourceJob> give_up_job();

  const std::string uri_;
  const std::string uuid_;
  std::mutex mutex_;  // for the next two
  std::unique_ptr<SourceJob> job_;
  bool is_wanted_ = false;  // by take_soon(), whose thread a later call may overtake
  std::jthread taking_;
};

}  // namespace gangway::guest::libvirt
