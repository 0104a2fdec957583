#include "libvirt/migration/resuming.h"

#include <libvirt/virterror.h>

#include <fstream>
#include <thread>

#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/migration/quiet_stop.h"
#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

// virtlockd keeps the file of each lease open while it has that. libvirt's refusal has the file's
// path in quotes, or only its name if it is in a lockspace.
bool is_lease_of_this_host(std::string_view refusal) {
  pid_t virtlockd = 0;
  if (!(std::ifstream("/run/virtlockd.pid") >> virtlockd)) return false;
  bool is_open = false;
  guest::procfs::visit_descriptors(virtlockd, [&](const std::string& link, const struct statx&) {
    std::error_code closed;
    const Path file = std::filesystem::read_symlink(link, closed);
    if (closed) return;
    for (const Path& name : {file, file.filename()})
      is_open |= refusal.find("'" + name.string() + "'") != refusal.npos;
  });
  return is_open;
}

// A resume that is refused one lease keeps those before it, so no refusal tells of any other.
bool has_one_lease(const DomainHandle& domain) {
  return xml_without_waiting(domain)
             .select_nodes("domain/devices/disk[not(readonly)] | domain/devices/lease")
             .size() == 1;
}

}  // namespace

// An error alone does not show that it still has not: QEMU may
// have died just after it began. So QEMU must also answer a later question, and still be paused as
// Finish left it.
std::string resume_or_tell_why_not(const DomainHandle& domain) {
  if (virDomainResume(domain.get()) == 0) return "";
  const Error error = last_error();
  virDomainBlockStatsStruct unused;
  const bool answers = virDomainBlockStats(domain.get(), "", &unused, sizeof unused) == 0;
  const auto [state, reason] = state_of(domain.get());
  if (answers && state != VIR_DOMAIN_PAUSED) return "";  // others were quicker
  if (answers && state == VIR_DOMAIN_PAUSED && reason == VIR_DOMAIN_PAUSED_USER)
    return fmt::format("resuming it: {}", error.what());
  throw Error(error);
}

// Resume comes first because it waits for any call that is still pausing the domain. It is repeated
// because the storage may need a moment to free the locks of a destination's copy that has ended.
void resume_if_paused(const DomainHandle& domain) {
  const Time deadline = now() + 2s;
  while (virDomainResume(domain.get()) != 0) {
    const bool is_locked = virGetLastErrorCode() == VIR_ERR_RESOURCE_BUSY;
    const Error error = last_error();
    if (state_of(domain.get()).state != VIR_DOMAIN_PAUSED) return;
    // A libvirtd that dies in a stop or a resume leaves the paused guest its leases, and virtlockd
    // grants none twice. QEMU's own locks keep another domain of this host from the same disks.
    if (is_locked && has_one_lease(domain) && is_lease_of_this_host(error.what())) {
      order_qemu(domain.get(), "cont");
      renew_leases(domain);
      const auto [state, reason] = state_of(domain.get());
      if (state != VIR_DOMAIN_PAUSED || reason == VIR_DOMAIN_PAUSED_USER) return;
      throw Error(error);
    }
    if (now() > deadline) throw Error(error);
    std::this_thread::sleep_for(20ms);
  }
}

// These are QEMU's own delays, with twice its rounds, so that they outlast a destination's.
void announce(const DomainHandle& domain) {
  ask_qemu(domain.get(), "announce-self",
           {{"initial", 50}, {"max", 550}, {"rounds", 10}, {"step", 100}});
}

// A job that is left may have a stop on its way. The statistics wait for any other call, and for a
// new libvirtd to ask QEMU for its state.
Stopper find_stopper(const DomainHandle& domain, const Hold& hold) {
  const std::string name = virDomainGetName(domain.get());
  await_end_of_job(name, 2s);
  const bool may_yet_stop = has_lasting_job(name);
  virDomainBlockStatsStruct unused;
  virDomainBlockStats(domain.get(), "", &unused, sizeof unused);
  const auto [state, reason] = state_of(domain.get());
  if (state != VIR_DOMAIN_PAUSED) return may_yet_stop ? Stopper::kGangway : Stopper::kNobody;
  if (reason != VIR_DOMAIN_PAUSED_USER || hold.is_plain_stop()) return Stopper::kGangway;
  if (hold.is_stop_in_job()) return Stopper::kUser;
  // A new libvirtd also gives that reason to a stop that the last one had yet to save.
  const auto started_at = start_of_libvirtd();
  return started_at && *started_at < hold.began_at() ? Stopper::kUser : Stopper::kUnknown;
}

}  // namespace gangway::libvirt
