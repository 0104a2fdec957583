#pragma once

#include <string>
#include <vector>

#include "guest/guest.h"

namespace gangway::guest::qemu {

// Fills in what a new definition leaves out. The choices are kept in its record, so that no later
// version or other host can make different ones.
void add_defaults(proto::GuestDefinition& definition);

// Throws Error::kInvalid, with the reason, unless the guest could be started and then moved safely.
// It looks at the definition alone, so any host may call it.
void check(const proto::GuestDefinition& definition);

// The descriptors that QEMU inherits. preload.c knows the first two by number.
enum Descriptor { kMemory = 3, kThrottle, kMonitor, kConsole, kFirstTap };

// QEMU's arguments. Every copy of a guest gets the same machine from them, on any host.
std::vector<std::string> arguments_for(const proto::GuestDefinition& definition, Start how);

}  // namespace gangway::guest::qemu
