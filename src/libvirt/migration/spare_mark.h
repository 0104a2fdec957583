// Marks this host's copy of a domain as the spare one of a move, so that libvirt leaves the owners
// of its files alone when that copy ends. See storage/owners.h.
//
// libvirt runs its hooks just before it gives the files back, and again just after. In between,
// Gangway's hook has each file of a marked domain mounted onto itself, read-only, and libvirt
// passes over such a file. That needs no daemon, and changes nothing in the domain.
//
// The hook removes the mark with the copy. Any thread may call. No call touches the files' storage.
#pragma once

#include <sys/stat.h>

#include <map>
#include <vector>

#include "base/file.h"

namespace gangway::libvirt {

// A start that fails can give files to root before any hook runs. The hook gives those of `owned`
// back. Throws Error.
void mark_as_spare(const std::string& uuid, const std::vector<Path>& files,
                   const std::map<Path, struct stat>& owned = {});
void remove_spare_mark(const std::string& uuid);

// The lines of the hook that heed the mark, in this order. They need libvirt's arguments. The first
// are also for the start of libvirtd, and the second need $uuid.
std::string script_for_left_mounts();
std::string script_for_spare_marks();

}  // namespace gangway::libvirt
