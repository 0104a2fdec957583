#include "libvirt/migration/idle_job.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "libvirt/connection/status.h"
#include "libvirt/migration/resume_latch.h"

namespace gangway::libvirt {

// libvirt's status file is cheap to read, and shows the end of a job. libvirtd is asked too, since
// the file is out of date while that is down, or cannot write it.
constexpr Duration kLookInterval = 10ms;
constexpr Duration kAskInterval = 1s;

void IdleJob::keep(Time from) {
  const std::lock_guard lock(mutex_);
  if (next_look_) return;
  next_look_ = from;
  changed_.notify_all();
  if (!thread_.joinable())
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

// In doubt, take_job() asks libvirtd.
static bool may_lack_its_job(const std::string& name) try {
  return is_paused_without_job(name);
} catch (const Error&) {
  return true;
}

void IdleJob::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Duration interval = kLookInterval;
  while (changed_.wait(lock, stop, [&] { return next_look_.has_value(); })) {
    const Time due = *next_look_;
    const Time look = std::min(due, now() + interval);
    if (changed_.wait_until(lock, stop, look, [&] { return next_look_ != due; })) continue;
    if (stop.stop_requested()) return;
    const bool is_open = may_lack_its_job(name_);
    interval = is_open ? std::min(2 * interval, kAskInterval) : kLookInterval;  // Begin may fail
    if (!is_open && now() < due) continue;
    take_job();
    next_look_ = now() + kAskInterval;
  }
}

void IdleJob::take_job() {
  const auto is_unkept = [uuid = uuid_](virConnectPtr to) {
    const DomainHandle domain = find_domain(to, uuid);
    virDomainJobInfo job{};
    // A domain that is arriving has a job, and libvirt refuses to describe it.
    return domain && state_of(domain.get()).state == VIR_DOMAIN_PAUSED &&
           virDomainGetJobInfo(domain.get(), &job) == 0 && job.type == VIR_DOMAIN_JOB_NONE;
  };
  try {
    if (!Connection::shared(uri_).call("asking for a domain's job", uuid_, is_unkept)) return;
    has_found_gap_ = true;
    job_ = std::make_unique<SourceJob>(uri_, uuid_, SourceJob::For::kKeeping);
    // A copy without a latch may be the guest, which others must be able to resume.
    if (ResumeLatch::find(qemu_)) job_->outlast_daemon(qemu_);
  } catch (const Error& error) {
    if (std::exchange(has_warned_, true)) return;
    spdlog::warn("{}; others could change its paused copy: uuid={}", error.what(), uuid_);
  }
}

void IdleJob::release() {
  try {
    if (const auto job = give_up_job()) job->end();
  } catch (const Error& error) {
    // The job ends with its connection.
    spdlog::warn("{}: uuid={}", error.what(), uuid_);
  }
  has_found_gap_ = false;
}

bool IdleJob::stop_domain(bool undefine) {
  try {
    const auto job = give_up_job();
    if (job) job->stop_domain(undefine);
    return job != nullptr;
  } catch (const Error& error) {
    spdlog::warn("{}; beginning another job: uuid={}", error.what(), uuid_);
    return false;
  }
}

std::unique_ptr<SourceJob> IdleJob::give_up_job() {
  const std::lock_guard lock(mutex_);
  next_look_.reset();
  has_warned_ = false;
  return std::exchange(job_, nullptr);
}

}  // namespace gangway::libvirt
