#pragma once

#include <set>

#include "base/units.h"

namespace gangway::vault {

// What the logs of one vault have asked of its disk. Loop only.
struct DiskActivity {
  uint64_t bytes_written = 0;
  std::multiset<Time> under_way;  // when each unfinished write or sync began

  Duration delay() const { return under_way.empty() ? Duration() : now() - *under_way.begin(); }
};

}  // namespace gangway::vault
