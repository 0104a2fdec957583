// Resumes a domain whose state others may be changing too. These are for the work of a
// Connection's call.
#pragma once

#include <filesystem>

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

// For a domain that has never run. Returns a reason only if it certainly still has not.
std::string resume_or_tell_why_not(const DomainHandle& domain);
void resume_if_paused(const DomainHandle& domain);
// Makes the switches learn that its MAC addresses are on this host.
void announce(const DomainHandle& domain);
// Whether its user has, after Gangway had paused it at that time.
bool was_suspended_since(const DomainHandle& domain, std::filesystem::file_time_type held_at);

}  // namespace gangway::libvirt
