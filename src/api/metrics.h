// Prometheus metrics. They are worked out when asked for, so they cost nothing in between.
#pragma once

#include "api/routes.h"
#include "control/coordinator/coordinator.h"

namespace gangway::api {

// Adds what every daemon that serves HTTPS answers for itself: /healthz and /metrics. The metrics
// are the process's own, and the cluster's too while `coordinator`, which may be null, is leading.
void add_monitoring(Routes& routes, net::Credentials& credentials,
                    control::Coordinator* coordinator);

}  // namespace gangway::api
