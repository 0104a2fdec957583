#include <spdlog/spdlog.h>

#include "agent/agent.h"
#include "api/metrics.h"
#include "base/pool.h"
#include "daemon/roles.h"
#include "guest/memory.h"

namespace gangway::daemon {

Task<> run_guest_host(const Config& config, const GuestHostConfig& host) {
  favour_the_loop();
  net::Credentials credentials(config.tls);
  net::Network network(credentials, config.address, config.failure_timeout);
  network.peers().limit_memory(config.daemon_memory);
  api::Routes routes;
  api::add_monitoring(routes, credentials, nullptr);
  api::Server monitoring(credentials, std::bind_front(&api::Routes::answer, &routes));
  if (!host.metrics_address.empty()) monitoring.listen(host.metrics_address);
  agent::Agent agent(network, {.control_hosts = host.control_hosts,
                               .memory_bytes = host.memory_bytes,
                               .data_dir = config.data_dir,
                               .run_dir = host.run_dir,
                               .boot_id = config.boot_id,
                               .arrivals_log = host.arrivals_log,
                               .guests = host.guests,
                               .hooks = host.hooks,
                               .cpu_limiter = &cpu_limiter()});
  network.listen();
  spdlog::info("gangwayd {} runs guests as {} of {}, at {}", GANGWAY_VERSION, config.name,
               host.rack, config.address);
  if (const guest::Doubt& doubt = guest::probe_tracking()) {
    spdlog::warn("every pause here will read all of its guest's memory: {}", *doubt);
  }
  co_await agent.run();
}

}  // namespace gangway::daemon
