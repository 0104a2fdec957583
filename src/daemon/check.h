#pragma once

#include "daemon/config.h"

namespace gangway::daemon {

// What `--check` adds to read_config(): that the settings name things which this host has. A daemon
// starts without those, since it must settle its moves whatever else is wrong. Throws
// Error::kInvalid, with the line of `file`.
void check_references(const Path& file, const Config& config);

}  // namespace gangway::daemon
