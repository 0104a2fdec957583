#pragma once

#include "api/history.h"
#include "api/routes.h"
#include "control/requests/cluster_api.h"
#include "control/requests/domain_api.h"
#include "control/requests/drain_api.h"
#include "control/requests/guest_api.h"
#include "control/requests/staging_api.h"
#include "control/roll/roll_api.h"
#include "ledger/server/election.h"
#include "net/network.h"

namespace gangway::api {

// The HTTP API of a control host, which docs/api.md describes. A control host that is not the
// coordinator answers only for its own health and metrics, and redirects other requests. It lives
// as long as the loop runs. Loop only.
class Service {
 public:
  Service(control::Coordinator& coordinator, ledger::Ledger& ledger,
          const ledger::Election& election, net::Network& network);

  Task<Response> answer(const Request& request);

 private:
  Task<Response> answer_change(const Request& request);
  void add_drain_routes();
  void add_roll_routes();
  void add_place_routes();
  void add_guest_routes();
  void add_health_routes();
  Task<> keep_history();

  control::Coordinator& coordinator_;
  control::DrainApi drains_{coordinator_};
  control::StagingApi stagings_{coordinator_};
  control::RollApi rolls_{coordinator_};
  control::DomainApi domains_{coordinator_};
  control::GuestApi guests_{coordinator_};
  control::ClusterApi cluster_{coordinator_};
  ledger::Ledger& ledger_;
  const ledger::Election& election_;
  net::Network& network_;
  Routes routes_;
  History history_;
  Time last_change_;
};

}  // namespace gangway::api
