#include "base/shutdown.h"

#include <fmt/format.h>

namespace gangway {

// systemd writes the first file when a shutdown is ordered for later, and the second five minutes
// before it. The first says more, since a host that is still booting has the second too.
std::string sign_of_shutdown(const Path& root) {
  for (const char* file : {"run/systemd/shutdown/scheduled", "run/nologin"}) {
    std::error_code is_hidden;
    if (exists(root / file, is_hidden)) return fmt::format("/{} exists", file);
  }
  return "";
}

}  // namespace gangway
