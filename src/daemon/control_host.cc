#include <spdlog/spdlog.h>

#include "api/service.h"
#include "base/pool.h"
#include "control/requests/active_elsewhere.h"
#include "control/requests/whereabouts.h"
#include "control/state/own_uplink.h"
#include "daemon/certificate_check.h"
#include "daemon/roles.h"
#include "etcd/supervisor/removal.h"
#include "ledger/server/election.h"
#include "ledger/server/service.h"

namespace gangway::daemon {
namespace {

etcd::SupervisorSettings supervisor_settings(const Config& config, const ControlHostConfig& host) {
  if (host.external_store) {
    throw Error(Error::kInvalid, "store.external is set, so this host runs no member of the store");
  }
  const char* run_dir = std::getenv("RUNTIME_DIRECTORY");  // from systemd
  return {.name = config.name,
          .members = host.members,
          .data_dir = config.data_dir,
          .run_dir = run_dir != nullptr ? run_dir : "",
          .tls = config.tls,
          .boot_id = config.boot_id,
          .failure_timeout = config.failure_timeout};
}

}  // namespace

Task<> run_control_host(const Config& config, const ControlHostConfig& host) {
  favour_the_loop();  // every pause waits for a call to the ledger
  net::Credentials credentials(config.tls);
  net::Network network(credentials, config.address, config.failure_timeout);
  network.peers().limit_memory(config.daemon_memory);
  etcd::Client etcd(credentials, host.members);
  ledger::Ledger ledger(etcd);
  ledger::Service ledger_service(ledger, network.router());
  proto::CoordinatorRecord self;
  self.set_name(config.name);
  self.set_api_address(host.api_for_others);
  ledger::Election election(ledger, self);
  control::Settings settings = host.coordinator;
  settings.boot_id = config.boot_id;
  settings.system_root = config.system_root();
  control::Coordinator coordinator(network, ledger, election, std::move(settings));
  api::Service service(coordinator, ledger, election, network);
  control::OwnUplink uplink(network, coordinator.records(), host.api_address, host.members);
  api::Server server(credentials, std::bind_front(&api::Service::answer, &service),
                     std::bind_front(&control::OwnUplink::await_room, &uplink));
  ledger_service.check_old_copy = std::bind_front(control::check_old_copy, std::ref(coordinator));
  ledger_service.locate_domain = std::bind_front(control::locate_domain, std::ref(coordinator));
  ledger_service.active_elsewhere =
      std::bind_front(control::active_elsewhere, std::ref(coordinator));

  network.listen();
  server.listen(host.api_address);
  ledger.cache.start();
  election.start();
  spawn("charging this host's traffic", uplink.run());
  spdlog::info("gangwayd {} is control host {}, at {} and https://{}", GANGWAY_VERSION, config.name,
               config.address, host.api_address);
  co_await coordinator.run();
}

Task<> run_store(const Config& config, const ControlHostConfig& host,
                 std::vector<std::string> abandon) {
  etcd::SupervisorSettings settings = supervisor_settings(config, host);
  settings.abandon = std::move(abandon);
  try {
    check_member_address(config);
  } catch (const Error& error) {  // a member that has its log can still call the others, and vote
    spdlog::error("{}", error.what());
  }
  favour_the_loop();  // etcd inherits that
  return etcd::supervise(std::move(settings));
}

Task<> remove_from_store(const Config& config, const ControlHostConfig& host, std::string name) {
  // These are static, since their calls outlive an Error.
  static net::Credentials credentials(config.tls);
  static etcd::Client etcd(credentials, host.members);
  bool was_member = false;
  if (!host.external_store) {
    static etcd::Removal removal(supervisor_settings(config, host));
    was_member = co_await removal.remove(name);
  }
  // Or its rack would go on keeping a reserve for it: see control::Records::settings.
  const std::string key = "/gangway/settings/" + name;
  const bool is_unknown = (co_await etcd.transact({.expect = {{key, 0}}}, 1min)).succeeded;
  if (is_unknown && !was_member) throw Error(Error::kInvalid, "the store has no member {}", name);
  co_await etcd.transact({.writes = {{key, std::nullopt}}}, 1min);
  fmt::print("Removed {} from the store.\n", name);
  std::fflush(stdout);
  std::_Exit(0);
}

}  // namespace gangway::daemon
