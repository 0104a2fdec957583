#include <spdlog/spdlog.h>

#include "api/metrics.h"
#include "daemon/roles.h"

namespace gangway::daemon {

Task<> run_guest_host(const Config& config, const GuestHostConfig& host) {
  net::Credentials credentials(config.tls);
  net::Network network(credentials, config.address, config.failure_timeout);
  api::Routes routes;
  api::add_monitoring(routes, credentials, nullptr);
  api::Server monitoring(credentials, std::bind_front(&api::Routes::answer, &routes));
  if (!host.metrics_address.empty()) monitoring.listen(host.metrics_address);
  network.listen();
  spdlog::info("gangwayd {} runs guests as {} of {}, at {}", GANGWAY_VERSION, config.name,
               host.rack, config.address);
  // TODO(agent): agent::Agent agent(network, {...}) before listen(), and co_await agent.run().
  co_await Signal().wait();
}

}  // namespace gangway::daemon
