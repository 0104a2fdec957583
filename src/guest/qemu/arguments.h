#pragma once

#include <string>
#include <vector>

#include "guest/vmm.h"

namespace gangway::guest::qemu {

// The descriptors that QEMU inherits. preload.c knows the first by number.
enum Descriptor { kThrottle = 3, kMonitor, kConsole, kFirstTap };

// QEMU's arguments. Every instance of a guest gets the same machine from them, on any host.
std::vector<std::string> arguments_for(const proto::GuestDefinition& definition, Start how);

}  // namespace gangway::guest::qemu
