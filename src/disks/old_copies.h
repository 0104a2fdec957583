// What a source keeps of a disk after a commit: see custody.h. It is the last copy if the new host
// is lost, so it is only read, until it expires or that disk returns and needs its room. The calls
// block, and throw Error.
#pragma once

#include "disks/image.h"

namespace gangway::disks {

// Its name says whose it is and where that domain has gone, which needs neither room on the disk
// nor extended attributes: .gangway-MOVE-N-UUID@HOST@NAME.old
struct OldCopy {
  Place place;
  std::string uuid, new_host;  // empty if somebody has renamed it
};
// For the disk at `own`, which its move has hidden at `hidden`.
Place place_of_old_copy(const Place& own, const Place& hidden, const std::string& uuid,
                        const std::string& new_host);
std::vector<OldCopy> find_expired(const Directories& directories, Duration age);
// Those of any domain's disks that had this path. The latest comes first.
std::vector<OldCopy> old_copies_at(const Directories& directories, const Path& path);
// The room that those would set free on the file system of `file`.
uint64_t bytes_in(const std::vector<OldCopy>& copies, const File& file);
// Whether any program has it open, even to read. It waits a moment for one that only looks at it.
bool is_in_use(const OldCopy& old);

// The latest that was left of that domain's disk when it went to `sender`. Null if there is none.
// Another sender does not get to compare its blocks with it, since it may never have had the disk.
std::shared_ptr<const Image> find_old_copy(const Directories& directories, const Path& path,
                                           const std::string& uuid, const std::string& sender);

}  // namespace gangway::disks
