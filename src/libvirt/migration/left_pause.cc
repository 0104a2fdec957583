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

// The next daemon may be at work by now. Its own pause has a job, in which libvirt resumes nothing,
// and then a latch.
void end_left_pause(const std::string& uri, const proto::LibvirtDomain& domain, const Hold& hold) {
  if (!hold.exists()) return;
  SaveFifo::release_left(domain.name());
  await_end_of_job(domain.name(), kJobEndsWithin);
  if (has_lasting_job(domain.name()) || ResumeLatch::find(find_process(domain))) return;
  ask_domain(uri, "resuming a domain", domain.uuid(), [hold](const DomainHandle& handle) {
    const auto [state, reason] = state_of(handle.get());
    if (state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_MIGRATION && hold.was_running())
      resume_if_paused(handle);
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
