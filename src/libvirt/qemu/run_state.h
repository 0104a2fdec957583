#pragma once

#include <string>

namespace gangway::libvirt {

// QEMU's own word for the state of the domain of that name, such as "paused", or an empty text.
// QEMU's monitor serves one client at a time, so it answers only while libvirtd is down. Any thread
// may call. It waits only briefly, and does not throw.
std::string run_state_without_libvirtd(const std::string& name);

}  // namespace gangway::libvirt
