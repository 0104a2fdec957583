// A CacheHolder that gives each gang's files to a small process, which runs this daemon's own
// program under another name.
//
// That process listens on a socket in a folder that only the daemon's user can enter. It hands the
// files to whoever connects once its daemon has gone. It ends, and so frees the memory, if nobody
// has done so for CacheHolder::kHeldFor, or if the socket has been removed.
#pragma once

#include <span>

#include "dedup/cache_holder.h"

namespace gangway::dedup {

// It needs root, since it mounts a tmpfs that appears nowhere. Throws Error.
std::unique_ptr<CacheHolder> open_holder_processes(const Path& folder);

// For main(). If these words are such a process's, it does that work and ends the process.
void hold_cache_if_asked(std::span<char*> words);

}  // namespace gangway::dedup
