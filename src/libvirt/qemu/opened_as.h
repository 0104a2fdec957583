// Finds out which of its descriptors a QEMU has got by opening a path. The kernel's name for a
// descriptor follows a rename, and QEMU's monitor tells no descriptors. So this looks for QEMU's
// own records, as ram_blocks.h does.
#pragma once

#include <map>
#include <set>

#include "base/file.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// Returns descriptors under /proc, by the path that each was opened as. It finds none in a QEMU
// whose records have another form, or that uses another allocator than the C library's. It blocks.
std::multimap<Path, Path> find_opened_as(const guest::Process& qemu, const std::set<Path>& paths);

}  // namespace gangway::libvirt
