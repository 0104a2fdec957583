#pragma once

#include <functional>

#include "base/file.h"
#include "dedup/pages.h"

namespace gangway::dedup {

// The optional log of every page that crosses the core to this host, for an audit. Its format is in
// docs/configuration.md. Loop only.
class Arrivals {
 public:
  explicit Arrivals(const Path& path);  // an empty path turns it off

  // Returns what to call once the batch is in the rack's keeping, if anything.
  std::function<void()> note(const std::string& gang, std::string_view isolated_tenant,
                             const Pages& pages, size_t wire_bytes);

 private:
  File file_;
};

}  // namespace gangway::dedup
