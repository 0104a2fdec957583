#pragma once

#include "base/units.h"
#include "libvirt/migration/hold.h"

#include <optional>

namespace gangway::libvirt {

// Stops a domain until its I/O has ended, and lets it run on, as Departure::quiet_stop(). It blocks
// for a bounded time. If it throws Error, the domain may be left with its hold.
std::optional<Duration> stop_quietly(const std::string& uri, const std::string& uuid,
                                     const Hold& hold);

}  // namespace gangway::libvirt
