// The keys that encrypt vaults. Each is derived from the one above it by HMAC-SHA-256:
//
//   a drain's key   is in its record until it finishes, and never leaves the control hosts
//   a rack's key    is given to the hosts of that rack while the drain is open
//   a log's key     is written into the record of each image in that log
//
// Hosts keep them in memory only. Any thread.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace gangway::ledger {

std::string hmac(std::string_view key, std::string_view text);

std::string new_drain_key();
// An empty key, as of a drain that has finished, gives an empty key.
std::string derive_rack_key(std::string_view drain_key, std::string_view rack);
std::string derive_log_key(std::string_view rack_key, uint64_t log);

}  // namespace gangway::ledger
