#pragma once

#include "base/units.h"
#include "libvirt/connection/connection.h"
#include "libvirt/migration/hold.h"

#include <optional>

namespace gangway::libvirt {

// Stops a domain until its I/O has ended, and lets it run on, as Departure::quiet_stop(). It blocks
// for a bounded time. If it throws Error, the domain may be left with its hold.
std::optional<Duration> stop_quietly(const std::string& uri, const std::string& uuid,
                                     const Hold& hold);

// For a guest that QEMU may have resumed by itself. libvirt gives up a domain's leases at each
// stop, and takes them only in its own resume. So this has libvirt stop and resume the guest, if
// that runs. It stays paused if another host has a lease. It is for the work of a Connection's
// call.
void renew_leases(const DomainHandle& domain);

}  // namespace gangway::libvirt
