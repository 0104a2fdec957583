#pragma once

#include "base/units.h"

// How often and how long hosts call the ledger. The server relies on both.

namespace gangway::ledger {

constexpr Duration kCallTimeout = std::chrono::seconds(3);
// Every live host recognises a backup that is older than this. Each check-in is one small call on
// the uplink, and syncs one small file.
constexpr Duration kCheckInInterval = std::chrono::seconds(5);

}  // namespace gangway::ledger
