#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "libvirt/migration/phases.h"

namespace gangway::libvirt {

// Keeps others from changing a held domain, and from resuming one that has no ResumeLatch. A move's
// own job does that, but ends when libvirtd restarts, or when this daemon does and the job has no
// JobAnchor. This then begins another job, which does nothing. Any thread may call.
class IdleJob {
 public:
  IdleJob(std::string uri, std::string uuid, std::string name, guest::Process qemu)
      : uri_(std::move(uri)),
        uuid_(std::move(uuid)),
        name_(std::move(name)),
        qemu_(std::move(qemu)) {}

  // From now on, it begins a job whenever the domain is paused and has none. Before `from`, it asks
  // libvirtd nothing without cause. It looks on a thread of its own, since the store may not answer
  // for a long time.
  void keep(Time from);
  // Whether it has had to, since the last release(). Others could change the domain until then.
  bool has_found_gap() const { return has_found_gap_; }

  // These end that, and the job if there is one. The first leaves the domain paused. The second is
  // as SourceJob::stop_domain(), and returns whether it has done that.
  void release();
  bool stop_domain(bool undefine);

 private:
  void run(const std::stop_token& stop);
  void take_job();
  std::unique_ptr<SourceJob> give_up_job();

  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const guest::Process qemu_;
  std::atomic<bool> has_found_gap_ = false;
  std::mutex mutex_;  // for the rest
  std::condition_variable_any changed_;
  std::unique_ptr<SourceJob> job_;
  std::optional<Time> next_look_;
  bool has_warned_ = false;
  std::jthread thread_;
};

}  // namespace gangway::libvirt
