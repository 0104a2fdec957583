#include "libvirt/migration/job_starter.h"

#include "libvirt/connection/status.h"

namespace gangway::libvirt {

constexpr Duration kWaitForOthersJob = 10s;

// libvirt would make Begin wait 30 s for another's job, which looks like a libvirtd that hangs.
void JobStarter::unless_others_have_one(const std::function<void()>& begin) const {
  const auto refuse_for = [&](const std::string& job) {
    if (job.empty()) return;
    // If libvirtd is down, its file may be out of date.
    Connection::shared(uri_).call("beginning its migration", uuid_,
                                  [uuid = uuid_](virConnectPtr to) { get_domain(to, uuid); });
    throw Error(
        Error::kConflict,
        "libvirt has a job of the kind \"{}\" for it; let that end, or `virsh domjobabort` it",
        job);
  };
  await_end_of_job(name_, kWaitForOthersJob);
  refuse_for(lasting_job_of(name_));
  try {
    begin();
  } catch (const Error&) {
    if (const std::string job = lasting_job_of(name_); job != "migration out") refuse_for(job);
    throw;
  }
}

// It closes the job's connection. Confirm would undo a `virsh suspend` that has come since Begin.
void JobStarter::drop(std::shared_ptr<void> job) const {
  job.reset();
  await_end_of_job(name_, 10s);
}

// The job ends with its connection, since Confirm would undo a `virsh suspend` of that moment.
std::string JobStarter::why_libvirt_refuses() {
  constexpr Duration kTimeout = 10s;
  const std::lock_guard trying(trying_);
  const std::unique_lock beginning(beginning_, std::try_to_lock);
  if (!beginning || hold_.exists() || has_lasting_job(name_)) return "";
  try {
    Connection::shared(uri_).call(
        "asking libvirt whether it can migrate", "trial of " + uuid_, kTimeout,
        [uri = uri_, uuid = uuid_](virConnectPtr) { const SourceJob job(uri, uuid); });
  } catch (const Error& error) {
    return has_lasting_job(name_) ? "" : error.what();
  }
  await_end_of_job(name_, 2s);
  return "";
}

}  // namespace gangway::libvirt
