// The files of DomainHost::set_change_mark(). They are empty and hidden, and their names have the
// domain's UUID and the instance. So one that is left behind says nothing of a later instance.
// The calls block.
#pragma once

#include <set>

#include "base/file.h"

namespace gangway::guest::libvirt {

// These two throw if they fail for any disk, but try all of them.
void write_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);
void remove_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);

// Throws Error::kCorrupt if there is a mark beside any of the disks.
void refuse_marked_disks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);

}  // namespace gangway::guest::libvirt
