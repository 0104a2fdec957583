#pragma once

#include "base/file.h"

namespace gangway {

// What shows that systemd is to take the system at `root` down, or an empty text.
std::string sign_of_shutdown(const Path& root);

}  // namespace gangway
