// Finds out whether a guest can be stopped quickly. QEMU stops the processors first, and then waits
// for each request of the disks, and for a flush. Nothing can end that wait, or resume the guest in
// it.
#pragma once

#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {

// Waits until each disk has completed a request, and returns an empty text. After some seconds it
// says which has not. `files` are as find_open_disks() gave them. Any thread may call. It throws
// Error.
std::string await_disks(const std::string& uri, const std::string& uuid,
                        const std::vector<OpenDisk>& files);

}  // namespace gangway::libvirt
