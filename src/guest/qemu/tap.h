#pragma once

#include <string>

#include "base/file.h"

namespace gangway::guest::qemu {

// A new port of a Linux bridge. It exists until the last descriptor of it is closed, so it goes
// with the guest's process and needs no cleaning up.
File open_tap(const std::string& bridge);

}  // namespace gangway::guest::qemu
