// The files of DomainHost::set_change_mark(). They are empty and hidden, and their names have the
// domain's UUID and the instance. So one that is left behind says nothing of a later instance.
// The calls block.
#pragma once

#include <set>

#include "base/file.h"
#include "guest/libvirt/connection.h"
#include "proto/domains.pb.h"

namespace gangway::guest::libvirt {

// These two throw if they fail for any disk, but try all of them.
void write_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);
void remove_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);
// The same for the disks of `saved`, and it only logs a failure. It is for a Connection's call.
void remove_old_marks(virConnectPtr connection, const proto::SavedDomain& saved,
                      const std::string& uuid, uint64_t instance);

// Throws Error::kCorrupt if there is a mark beside any of the disks.
void refuse_marked_disks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance);

// For a host's own definition, which a mark does not stop. Throws Error::kCorrupt if there is a
// mark, and the definition still has the saved one's disks, and their files show a later snapshot
// or commit. The host's disk has then gone back to before that. It is for a Connection's call.
void refuse_lost_change(virConnectPtr connection, const DomainHandle& own,
                        const proto::SavedDomain& saved, const std::string& uuid,
                        uint64_t instance);

}  // namespace gangway::guest::libvirt
