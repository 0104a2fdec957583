// Decides whether a backing file that a domain has left here may give way to that domain's disk:
// see disks/left_bases.h. It defines the need
//
//   replace UUID PATH   that file is the domain's own, and nothing else uses it
//
// The calls block.
#pragma once

#include "disks/directories.h"
#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {

// For a domain that has left, while its QEMU is still there. It does not throw.
void note_former_disks(const std::string& uuid, const guest::Process& qemu,
                       const std::vector<OpenDisk>& files);

// `mark` is as in neighbours.h. It looks only at files, so the caller must also ask
// may_be_in_use() of local_files.h. It throws Error.
bool is_idle_base(const Path& path, const std::string& mark, const disks::Directories& directories);

}  // namespace gangway::libvirt
