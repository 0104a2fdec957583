// A libvirtd that dies as it starts a domain may have written the domain's status, but started no
// QEMU. The next libvirtd lists that entry as paused, and keeps its job for ever. Neither `virsh
// destroy` nor another restart removes it.
#pragma once

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

bool is_dead_entry(const std::string& name);  // it does not call libvirt

// Removes that domain's entry if it is dead, and returns whether it did. If it cannot, it logs what
// an administrator must do. It is for the work of a Connection's call.
bool clear_if_dead_entry(virDomainPtr domain);

}  // namespace gangway::libvirt
