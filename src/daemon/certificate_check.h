#pragma once

#include "daemon/config.h"

namespace gangway::daemon {

// Each throws Error::kInvalid, and blocks. Loop only.

// Checks that a peer with the same TLS files would accept this host's certificate, and etcd too.
void check_certificate(const Config& config);
// Checks that the other members of the store can call this host's, if it has one. Without that a
// member gets no snapshot, and so cannot join a store that has run for a while.
void check_member_address(const Config& config);

}  // namespace gangway::daemon
