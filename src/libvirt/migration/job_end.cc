#include "libvirt/migration/job_end.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "libvirt/connection/xml.h"
#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kMoment = 50ms;
constexpr Duration kPerformEndsWithin = 1s;  // of the end of its stream
constexpr Duration kSettlesWithin = 10s;

void if_it_can(SourceJob& job, void (SourceJob::*step)()) {
  try {
    (job.*step)();
  } catch (const Error& error) {
    // The job ends with its connection, and the domain can then be resumed as any other.
    spdlog::warn("{}", error.what());
  }
}

bool soon(const std::function<bool()>& is_done) {
  for (const Time deadline = now() + kSettlesWithin; !is_done(); std::this_thread::sleep_for(5ms)) {
    if (now() > deadline) return false;
  }
  return true;
}

void tell_qemu(SourceJob& job, const std::string& command) {
  job.with_domain("mending its state",
                  [command](virDomainPtr domain) { return ask_qemu(domain, command).dump(); });
}

// libvirt heeds no stop of a guest that has powered off to be restarted, and kills that guest if
// the job lasts for 30 s more. So Confirm ends the job under Perform, and libvirt restarts the
// guest. Perform then gets its stop in a second job, since it would crash libvirtd without one.
void let_it_restart(const std::string& uri, const std::string& uuid, SourceJob& job,
                    StateSaver& saver) {
  job.cancel();
  const auto stop_in_a_job = [&] {
    if (ask_run_state(job) != "running") return false;
    SourceJob second(uri, uuid, SourceJob::For::kKeeping);
    if_it_can(second, &SourceJob::suspend);
    const bool is_freed =
        !saver.is_performing_after(second.is_running() ? kMoment : Connection::kTimeout);
    second.cancel();
    return is_freed;
  };
  if (!soon(stop_in_a_job))
    throw Error(Error::kUnknown, "libvirtd did not end the domain's migration; restart libvirtd");
}

}  // namespace

void end_job(const std::string& uri, const std::string& uuid, SourceJob& job, StateSaver& saver,
             const Look& look) {
  // From `pre-switchover` on, Perform waits until libvirt calls the guest paused. No abort ends it.
  const auto waits_for_a_stop = [&] {
    if (!saver.is_performing_after(kPerformEndsWithin)) return false;
    const JobHistory history = look();
    return history.state->state == VIR_DOMAIN_RUNNING &&
           history.has("MIGRATION", "pre-switchover") &&
           (history.has("SHUTDOWN") || history.has("SUSPEND"));
  };
  saver.interrupt();
  // QEMU may be stopping the guest, and waiting for a disk. An abort that comes just then can hang
  // it for good, and hides that the stop was its own. Left alone, it finds its stream broken.
  if (saver.is_performing_after(kMoment)) job.await_qemu();
  if (saver.is_performing_after(kPerformEndsWithin)) {
    const bool had_its_stop = look().has("MIGRATION", "device");  // an abort can cause that too
    if_it_can(job, &SourceJob::abort);
    if (!had_its_stop && waits_for_a_stop()) {
      soon([&] { return ask_run_state(job) != "finish-migrate"; });
      if_it_can(job, &SourceJob::suspend);
      if (waits_for_a_stop()) return let_it_restart(uri, uuid, job, saver);
    }
  }
  if (saver.has_performed()) if_it_can(job, &SourceJob::cancel);
}

// libvirt has resumed the guest that panicked, and resets it only now. It then waits for QEMU to
// say that the guest runs again, and calls the domain crashed until it does.
void finish_restart(SourceJob& job, const Look& look) {
  if (!parse_xml(job.xml()).select_node("domain[on_crash='restart']")) return;
  if (!soon([&] { return look().has("RESET", R"("guest":false)"); })) return;
  if (look().state->state != VIR_DOMAIN_CRASHED) return;
  job.suspend();
  job.resume();
}

void repair_sleep(SourceJob& job, const Look& look) {
  soon([&] {
    const std::string in_qemu = ask_run_state(job);
    const Repair repair = next_repair(*look().state, in_qemu);
    if (ask_run_state(job) != in_qemu) return false;
    if (repair == Repair::kWake) tell_qemu(job, "system_wakeup");
    if (repair == Repair::kStopInQemu) tell_qemu(job, "stop");
    if (repair == Repair::kContinueInQemu) tell_qemu(job, "cont");
    if (repair == Repair::kResume) job.resume();
    return repair == Repair::kNone;
  });
}

std::string ask_run_state(SourceJob& job) {
  return job.with_domain("asking its QEMU for its state", [](virDomainPtr domain) {
    const nlohmann::json status = ask_qemu(domain, "query-status");
    return status.is_object() ? status.value("status", "") : "";
  });
}

}  // namespace gangway::libvirt
