// Keeps an image's last frames outside the daemon until they have reached the disk.
//
// A guest resumes while some frames of its image are still queued in the daemon's memory. The
// daemon's death would lose them, and the guest would overwrite those pages. So the pause copies
// them to the guest's directory, which is on a tmpfs. That copy is lost only with the host's power,
// and so with the guest: as long as the guest runs, its host has all of its image.
#pragma once

#include "vault/log.h"

namespace gangway::vault {

// Blocks, but waits for no disk.
void save_unwritten(const Path& directory, const std::vector<Log::Write>& frames);

// Queues the frames that an earlier daemon saved in `directory` and that the log lacks. Loop only.
Task<> requeue_unwritten(Path directory, Log& log);

void remove_unwritten(const Path& directory);

}  // namespace gangway::vault
