// Resumes a domain whose state others may be changing too. These are for the work of a
// Connection's call.
#pragma once

#include "libvirt/connection/connection.h"
#include "libvirt/migration/hold.h"

namespace gangway::libvirt {

// For a domain that has never run. Returns a reason only if it certainly still has not.
std::string resume_or_tell_why_not(const DomainHandle& domain);
void resume_if_paused(const DomainHandle& domain);
// Makes the switches learn that its MAC addresses are on this host.
void announce(const DomainHandle& domain);

// Who has stopped a held domain that was running. It waits for calls that are still under way.
// libvirt or the job's anchor may have let the guest run since, and its user may have suspended it.
enum class Stopper { kNobody, kGangway, kUser, kUnknown };
Stopper find_stopper(const DomainHandle& domain, const Hold& hold);

}  // namespace gangway::libvirt
