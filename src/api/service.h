#pragma once

#include "api/history.h"
#include "api/routes.h"
#include "drain/cluster_api.h"
#include "drain/drain_api.h"
#include "drain/guest_api.h"
#include "ledger/election.h"
#include "net/network.h"

namespace gangway::api {

// All that a control host serves over HTTPS; docs/api.md describes it. One that is not the
// coordinator answers for its own health and metrics, and redirects the rest. It lives as long
// as the loop runs. Loop only.
class Service {
 public:
  Service(drain::Coordinator& coordinator, ledger::Ledger& ledger, const ledger::Election& election,
          net::Network& network);

  Task<Response> answer(const Request& request);

 private:
  void add_drain_routes();
  void add_place_routes();
  void add_guest_routes();
  void add_health_routes();
  Task<> keep_history();

  drain::Coordinator& coordinator_;
  drain::DrainApi drains_{coordinator_};
  drain::GuestApi guests_{coordinator_};
  drain::ClusterApi cluster_{coordinator_};
  ledger::Ledger& ledger_;
  const ledger::Election& election_;
  net::Network& network_;
  Routes routes_;
  History history_;
};

}  // namespace gangway::api
