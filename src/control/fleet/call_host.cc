#include "control/fleet/call_host.h"

namespace gangway::control {

constexpr Duration kTimeout = 30s;

Task<> call_host(ClusterView& cluster, std::string name, const google::protobuf::Message& request) {
  cluster.ledger.hosts.require_readable(name);
  const std::string address = value_at(cluster.ledger.hosts.readable(), name).record.address();
  const auto connection = co_await cluster.network.shared(name, address);
  co_await connection->call<proto::Done>(request, kTimeout);
}

}  // namespace gangway::control
