#include "libvirt/migration/left_pause.h"

#include "libvirt/connection/status.h"
#include "libvirt/migration/hold.h"
#include "libvirt/migration/resume_latch.h"
#include "libvirt/migration/resuming.h"
#include "libvirt/migration/save_fifo.h"

namespace gangway::libvirt {
namespace {

constexpr std::string_view kProgram = "gangway-resume";
enum Word : uint8_t { kUri = 1, kUuid, kName, kNotes, kWords };

// The job ends when libvirtd has carried out the daemon's last calls, or has restarted.
constexpr Duration kJobEndsWithin = 5min;

bool is_left_paused(const DomainHandle& domain, const Hold& hold) {
  const auto [state, reason] = state_of(domain.get());
  return state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_MIGRATION && hold.was_running();
}

// Commands may be waiting for the job, and must find the guest running. Confirm resumes it before
// it ends the job. The statistics wait for a call that is still stopping it.
void resume_in_job(const std::string& uri, const std::string& uuid, const Hold& hold) try {
  const bool is_due = ask_domain(uri, "asking for its state", uuid, [hold](const auto& domain) {
    virDomainBlockStatsStruct unused;
    return virDomainBlockStats(domain.get(), "", &unused, sizeof unused) == 0 &&
           is_left_paused(domain, hold);
  });
  SourceJob job(uri, uuid, SourceJob::For::kInheriting);
  if (is_due && JobAnchor::is_latest(uuid)) job.cancel();
} catch (const Error&) {
  return;  // it is resumed after the job
}

// The next daemon may be at work by now. Its own pause has a job, in which libvirt resumes nothing,
// and then a latch.
void end_left_pause(const std::string& uri, const proto::LibvirtDomain& domain, const Hold& hold) {
  File job = JobAnchor::take_socket();
  if (!hold.exists()) return;
  // A save that reached a running guest would cost it its leases.
  const bool may_yet_save =
      hold.is_stop_in_job() && !SaveFifo::has_left_save_begun(domain.name(), find_process(domain));
  SaveFifo::release_left(domain.name());
  if (!may_yet_save) resume_in_job(uri, domain.uuid(), hold);
  job = File();
  await_end_of_job(domain.name(), kJobEndsWithin);
  if (has_lasting_job(domain.name()) || ResumeLatch::find(find_process(domain))) return;
  ask_domain(uri, "resuming a domain", domain.uuid(), [hold](const DomainHandle& handle) {
    if (is_left_paused(handle, hold)) resume_if_paused(handle);
  });
}

}  // namespace

std::vector<std::string> command_for_left_pause(const std::string& uri, const std::string& uuid,
                                                const std::string& name, const Path& notes) {
  return {std::string(kProgram), uri, uuid, name, notes.string()};
}

void end_left_pause_if_asked(std::span<char*> words) {
  if (words.size() != kWords || words[0] != kProgram) return;
  proto::LibvirtDomain domain;
  domain.set_uuid(words[kUuid]);
  domain.set_name(words[kName]);
  try {
    end_left_pause(words[kUri], domain, Hold(words[kNotes]));
  } catch (const std::exception&) {
    std::_Exit(1);  // the next daemon finds the hold, and resumes the guest
  }
  std::_Exit(0);
}

}  // namespace gangway::libvirt
