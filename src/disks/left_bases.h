// A backing file stays on a host that its domain has left, or has failed to reach. If the domain's
// snapshot is then merged, that file is at the path of its disk. Most such files are templates,
// which no other host may replace. Two kinds are not, and carry a note of whose they are:
//
//   - a file that a move has put here for that domain;
//   - a file that the domain has used here as its own disk, before a snapshot.
//
// The note is an extended attribute that only root can set. It holds only while the file is
// unchanged, and goes with it. See journal/left-backing-files.md. The calls block.
#pragma once

#include "base/file.h"

namespace gangway::disks {

// It does not throw. A file without a note stays in the way, as any other does.
void note_base_of(const std::string& uuid, const Path& file);
std::string owner_of_base(const Path& file);  // a UUID, or empty

}  // namespace gangway::disks
