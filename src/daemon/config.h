// The daemon's configuration file. docs/configuration.md says what each key means.
#pragma once

#include <variant>

#include "agent/domains/move_hooks.h"
#include "control/coordinator/coordinator.h"
#include "daemon/log.h"
#include "etcd/client.h"
#include "guest/vmm.h"
#include "net/address.h"
#include "net/identity.h"

namespace gangway::daemon {

struct GuestHostConfig {
  std::string rack;
  std::vector<std::string> control_hosts;
  uint64_t memory_bytes = 0;
  uint64_t max_staged_bytes = UINT64_MAX;
  Path run_dir;
  Path arrivals_log;
  std::string metrics_address;  // empty if they are not served
  guest::Settings guests;
  Path unmanaged_libvirt;  // as in agent::Settings
  agent::HookSettings hooks;
  std::optional<nova::HostSettings> nova;
};

// The shortest queues, and the hashes and index entries of each page (journal/daemon-memory.md).
inline uint64_t memory_for_drains(const GuestHostConfig& host) {
  const uint64_t bytes =
      std::max(64 * kMiB + host.memory_bytes / 32, 44 * kMiB + host.memory_bytes / 20);
  return (bytes + kMiB - 1) / kMiB * kMiB;
}

struct ControlHostConfig {
  std::string api_address;       // it listens there
  std::string api_for_others{};  // redirects lead there, so it is no wildcard
  control::Settings coordinator;
  etcd::Members members;
  bool external_store = false;  // the operator runs etcd, and `gangwayd store` is not used
};

struct Config {
  // Empty in a trial on loopback addresses, whose hosts all share one system.
  std::string system_root() const { return net::is_loopback(address) ? "" : "/"; }

  std::string name;
  std::string address;
  Path data_dir;
  std::string boot_id;
  Duration failure_timeout = 2s;
  uint64_t daemon_memory = 0;
  net::TlsFiles tls;
  LogSettings log;
  std::variant<GuestHostConfig, ControlHostConfig> role;
};

// Also checks that the certificate loads, and is this host's. Throws Error::kInvalid.
Config read_config(const Path& file);

}  // namespace gangway::daemon
