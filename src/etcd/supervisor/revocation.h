#pragma once

#include "etcd/supervisor/membership.h"

namespace gangway::etcd {

// Keeps removing from the store each other member that shows a revoked certificate. etcd checks the
// list only for connections that it accepts, so it would go on calling such a member, sending it
// every record and taking its writes. The member rejoins by itself once it has a valid certificate.
// It never returns, unless there is no list. Loop only.
Task<> remove_revoked_members(const SupervisorSettings& settings, net::Credentials& credentials,
                              net::Network& network, Membership& membership);

}  // namespace gangway::etcd
