#pragma once

#include <cstdint>

namespace gangway::net {

// Counts the bytes of all this process's connections to daemons. Loop only.
uint64_t bytes_sent_and_received();

}  // namespace gangway::net
