#pragma once

#include "etcd/supervisor/supervisor.h"

namespace gangway::etcd {

// etcd takes no writes once it has reached its quota, even after the cause has passed. Whenever it
// has raised that alarm, this drops the store's history, shrinks this host's member, and clears the
// alarm. Both arguments must live as long as the loop runs. Never returns. Loop only.
Task<> clear_space_alarms(const SupervisorSettings& settings, net::Credentials& credentials);

}  // namespace gangway::etcd
