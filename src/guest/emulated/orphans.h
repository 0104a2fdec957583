#pragma once

#include <sys/types.h>

#include <optional>

#include "base/file.h"

namespace gangway::guest {

// Asks the kernel for a live process that was started in a directory of this name, wherever that
// directory is now, and even if it has been removed or unmounted. The name must be unique, as an
// instance's id is. Blocks while it looks at every process.
std::optional<pid_t> find_orphan(const Path& directory);

}  // namespace gangway::guest
