#include "daemon/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <ifaddrs.h>
#include <unistd.h>

#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>

#include "base/names.h"
#include "disks/directories.h"
#include "net/address.h"
#include "net/config.h"

namespace gangway::daemon {
namespace {

using Role = net::Identity::Role;

constexpr char kKernelBootId[] = "/proc/sys/kernel/random/boot_id";
constexpr char kLibvirtRunDir[] = "/run/libvirt";

LogSettings read_log(const ConfigTable& table) {
  LogSettings log;
  if (table.has("level")) log.level = table.one_of("level", {"debug", "info", "warning", "error"});
  // JSON gives a log collector the drain, the move and the guest as fields; the gain was not
  // measured. It is off because people read text more easily. Turn it on if a program reads the
  // log. It has no journal entry; see docs/configuration.md.
  if (table.has("format")) log.json = table.one_of("format", {"text", "json"}) == "json";
  return log;
}

// A bare name is looked for in PATH.
Path read_program(const ConfigTable& table, std::string_view key) {
  const Path program = table.text(key);
  return program.has_parent_path() ? table.path(key) : program;
}

guest::Settings read_guests(const ConfigTable& table) {
  table.allow_only({"emulated_program", "track_writes", "libvirt_uri", "allow", "disk_directories",
                    "keep_old_disks"});
  guest::Settings guests;
  if (table.has("emulated_program")) {
    guests.emulated_program = read_program(table, "emulated_program");
  }
  // A URI makes this host's domains movable, and has them restarted after a loss of power; that is
  // not a gain that was measured. It is off because Gangway then decides whether those domains may
  // start, and after a reboot they wait for the control hosts. Set it on every host that runs
  // libvirt. See journal/libvirt-domains.md.
  if (table.has("libvirt_uri")) guests.libvirt_uri = table.text("libvirt_uri");
  // Each entry lets in domains that would be refused, such as those with block devices or local
  // base images; how many need one was not measured. The list is empty because an entry also gives
  // that path or element to any host that has been taken over. Add one when a dry run names it and
  // you accept that. See journal/hostile-hosts.md.
  if (table.has("allow")) guests.allow = table.texts("allow");
  if (table.has("disk_directories")) {
    const std::vector<std::string> paths = table.texts("disk_directories");
    guests.disk_directories.assign(paths.begin(), paths.end());
    table.check_value("disk_directories", [&] { disks::Directories{guests.disk_directories}; });
  }
  if (table.has("keep_old_disks"))
    guests.keep_old_disks = table.duration("keep_old_disks", 0s, 365 * 24h);
  if (table.has("track_writes")) guests.track_writes = table.flag("track_writes");
  return guests;
}

agent::HookSettings read_hooks(const ConfigTable& table) {
  table.allow_only({"before_move", "after_move", "timeout"});
  agent::HookSettings hooks;
  // The hooks let a site veto a move, or tell its own tools of one; neither gain nor cost was
  // measured. They are off because only the site knows the commands, and a move waits for the
  // first. Set them if other tools must follow a domain. They have no journal entry of their own;
  // see docs/libvirt.md, and journal/refusals.md for the veto.
  if (table.has("before_move")) hooks.before_move = table.texts("before_move");
  if (table.has("after_move")) hooks.after_move = table.texts("after_move");
  // A drain waits a minute for its last hooks.
  if (table.has("timeout")) hooks.timeout = table.duration("timeout", 100ms, 45s);
  return hooks;
}

uint64_t machine_memory() { return sysconf(_SC_PHYS_PAGES) * kPageSize; }

uint64_t read_memory(const ConfigTable& root) {
  if (!root.is_text("memory") || !root.text("memory").ends_with('%'))
    return root.size("memory", kPageSize);
  const std::string text = root.text("memory");
  double percent = 0;
  if (!absl::SimpleAtod(text.substr(0, text.size() - 1), &percent) ||
      !(percent >= 1 && percent <= 100))
    root.reject("memory", "a share must be from 1% to 100%");
  return machine_memory() * percent / 100;
}

std::optional<asio::ip::address> ip_of(const sockaddr* address) {
  if (address == nullptr || (address->sa_family != AF_INET && address->sa_family != AF_INET6))
    return std::nullopt;
  asio::ip::tcp::endpoint endpoint;
  std::memcpy(endpoint.data(), address,
              address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  return endpoint.address();
}

// Nothing if that is no subnet.
std::optional<std::set<std::string>> own_addresses_in(const net::HostAndPort& subnet) {
  namespace ip = asio::ip;
  boost::system::error_code is_not_v4, is_not_v6;
  const auto v4 = ip::make_network_v4(subnet.host, is_not_v4);
  const auto v6 = ip::make_network_v6(subnet.host, is_not_v6);
  if (is_not_v4 && is_not_v6) return std::nullopt;
  const auto is_inside = [&](const ip::address& own) {
    if (own.is_v4())
      return !is_not_v4 &&
             ip::network_v4(own.to_v4(), v4.prefix_length()).network() == v4.network();
    return !is_not_v6 && !own.to_v6().is_link_local() &&
           ip::network_v6(own.to_v6(), v6.prefix_length()).network() == v6.network();
  };
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw system_error("listing this host's addresses");
  std::set<std::string> found;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (const auto own = ip_of(each->ifa_addr); own && is_inside(*own))
      found.insert(net::text_of({*own, subnet.port}));
  }
  freeifaddrs(first);
  return found;
}

// "10.0.0.0/8:7420" stands for that port at this host's only address in that subnet.
std::string read_own_address(const ConfigTable& root) {
  std::string given = net::read_address(root, "address");
  if (given.find('/') == std::string::npos) return given;
  const auto found = own_addresses_in(*net::split_address(given));
  if (!found) {
    root.reject("address",
                "is not a subnet and a port, such as 10.0.0.0/8:7420 or [fd00::/64]:7420");
  }
  const std::set<std::string>& own = *found;
  if (own.size() == 1) return *own.begin();
  try {
    root.reject("address",
                fmt::format("this host must have one address in that subnet, and has {}",
                            own.empty() ? "none" : fmt::to_string(fmt::join(own, " and "))));
  } catch (const Error& error) {
    // That may pass, as when DHCP is late, and systemd restarts no daemon after bad input.
    throw Error(Error::kFailed, "{}", error.what());
  }
}

bool is_wildcard(const std::string& address) {
  const auto ip = net::ip_in(net::split_address(address)->host);
  return ip && net::unmapped(*ip).is_unspecified();
}

// An API that listens on all addresses is at the host's own, with the API's port.
std::string api_for_others(const ConfigTable& control, const std::string& api,
                           const std::string& own) {
  if (!is_wildcard(api)) return api;
  if (own.starts_with('[') && !api.starts_with('['))
    control.reject("api", "listens only on IPv4, and this host's address is IPv6; use [::]");
  return own.substr(0, own.rfind(':')) + api.substr(api.rfind(':'));
}

GuestHostConfig read_guest_host(const ConfigTable& root) {
  root.allow_only({"name", "rack", "address", "control_hosts", "memory", "data_dir", "run_dir",
                   "boot_id_file", "failure_timeout", "daemon_memory", "metrics", "tls", "guests",
                   "hooks", "nova", "log", "staging_disk"});
  GuestHostConfig host{.control_hosts = net::read_addresses(root, "control_hosts"),
                       .memory_bytes = read_memory(root),
                       .run_dir = root.path("run_dir")};
  // An address serves this host's own /metrics and /healthz; neither gain nor cost was measured. It
  // is off because it opens one more port, and no drain needs it. Set it if you monitor each host.
  // journal/hostile-hosts.md, under "Also", tells only how they are printed.
  if (root.has("metrics")) host.metrics_address = net::read_address(root, "metrics");
  if (root.has("staging_disk")) host.max_staged_bytes = root.size("staging_disk", 0);
  if (root.has("guests")) host.guests = read_guests(root.table("guests"));
  if (host.guests.libvirt_uri.empty()) host.unmanaged_libvirt = kLibvirtRunDir;
  if (host.guests.libvirt_uri == "none") host.guests.libvirt_uri.clear();
  if (root.has("hooks")) {
    host.hooks = read_hooks(root.table("hooks"));
    if (host.guests.libvirt_uri.empty()) root.reject("hooks", "need guests.libvirt_uri");
  }
  // [nova] makes Nova's instances movable. It is off because it needs Gangway's driver in
  // nova-compute. Set it on each compute host and each control host of a cloud. See
  // journal/nova.md.
  if (root.has("nova")) {
    host.nova = nova::read_host_settings(root.table("nova"));
    if (host.guests.libvirt_uri.empty()) root.reject("nova", "needs guests.libvirt_uri");
    if (!root.table("guests").has("disk_directories"))
      host.guests.disk_directories.emplace_back("/var/lib/nova/instances");
  }
  if (root.has("log")) {
    const ConfigTable log = root.table("log");
    log.allow_only({"level", "format", "arrivals"});
    // The log of arrivals lets an audit count for itself the pages that crossed twice; neither gain
    // nor cost was measured. It is off because it holds each page's digest unencrypted. Turn it on
    // for an audit, with the file on a tmpfs. See journal/vault-encryption.md.
    if (log.has("arrivals")) host.arrivals_log = log.path("arrivals");
    const Path within = host.arrivals_log.lexically_relative(root.path("data_dir"));
    if (!within.empty() && *within.begin() != "..") {
      log.reject("arrivals", "holds pages' digests unencrypted, and must not be under data_dir");
    }
  }
  return host;
}

etcd::Members read_members(const ConfigTable& store) {
  const ConfigTable table = store.table("members");
  etcd::Members members;
  for (const std::string& name : table.keys()) {
    table.check_value(name, [&] { check_name("a control host", name); });
    members[name] = net::read_address(table, name);
  }
  if (members.empty()) store.reject("members", "must name at least one member");
  return members;
}

ControlHostConfig read_control_host(const ConfigTable& root) {
  root.allow_only({"name", "rack", "address", "data_dir", "boot_id_file", "failure_timeout",
                   "daemon_memory", "tls", "log", "control", "store", "nova"});
  if (root.has("log")) root.table("log").allow_only({"level", "format"});
  const ConfigTable control = root.table("control");
  if (control.has("power_probe")) {
    control.reject("power_probe",
                   "has been removed; delete that line, and have your fencing run `gangway host "
                   "confirm-off HOST` once it has cut a host's power");
  }
  if (control.has("restart_domains")) {
    control.reject("restart_domains",
                   "has been removed, since Gangway no longer restarts domains; delete that line, "
                   "and leave restarts to your manager, or see `gangway vm definition --help`");
  }
  control.allow_only({"api", "default_cap", "copies"});
  const ConfigTable store = root.table("store");
  store.allow_only({"members", "external"});
  // `external` lets a site run the store with its own tools for etcd; the gain was not measured. It
  // is off because Gangway's supervisor then cannot keep a member with an old disk from voting.
  // Turn it on only for an etcd that meets the conditions of docs/store.md. See
  // journal/structure.md and journal/store-rejoin.md.
  ControlHostConfig host{.api_address = net::read_address(control, "api"),
                         .members = read_members(store),
                         .external_store = store.has("external") && store.flag("external")};
  if (!host.external_store && !host.members.contains(root.name("name"))) {
    store.reject("members", "must include this host, " + root.name("name"));
  }
  host.coordinator.default_cap = control.bit_rate("default_cap", control::kMinCap);
  host.coordinator.store_members = host.members;
  if (!host.external_store) host.coordinator.member_address = host.members.at(root.name("name"));
  if (root.has("rack")) host.coordinator.rack = root.name("rack");
  if (root.has("nova")) host.coordinator.nova = nova::read_cloud_settings(root.table("nova"));
  if (control.has("copies")) host.coordinator.copies = control.integer("copies", 1, 8);
  return host;
}

std::string read_boot_id(const ConfigTable& root) {
  const Path file = root.has("boot_id_file") ? root.path("boot_id_file") : kKernelBootId;
  const std::string text = root.check_value("boot_id_file", [&] { return read_file(file); });
  std::string id(absl::StripAsciiWhitespace(text));
  if (id.empty()) root.reject("boot_id_file", file.string() + " is empty");
  return id;
}

// Several times what honest work takes.
uint64_t usual_daemon_memory(const Config& config) {
  const auto* guest_host = std::get_if<GuestHostConfig>(&config.role);
  if (guest_host != nullptr) return kGiB + guest_host->memory_bytes / 16;
  return std::max<uint64_t>(kGiB, machine_memory() / 2);
}

uint64_t read_daemon_memory(const ConfigTable& root, const Config& config) {
  if (!root.has("daemon_memory")) return usual_daemon_memory(config);
  const uint64_t bytes = root.size("daemon_memory", 32 * kMiB);
  const auto* guest_host = std::get_if<GuestHostConfig>(&config.role);
  if (guest_host == nullptr) return bytes;
  const uint64_t least_mib = memory_for_drains(*guest_host) / kMiB + 16;  // for stagings
  if (bytes >= least_mib * kMiB) return bytes;
  root.reject(
      "daemon_memory",
      fmt::format("must be at least {}MiB: besides its queues, a daemon needs up to 1/20 of "
                  "`memory` for the hashes and the index of its guests' pages",
                  least_mib));
}

// A host for guests takes its name and its rack from its certificate.
void read_certificate(const ConfigTable& root, Config& config) {
  const net::Identity holder =
      root.check_value("tls", [&] { return net::Credentials(config.tls).identity(); });
  auto* guest_host = std::get_if<GuestHostConfig>(&config.role);
  const Role role = guest_host != nullptr ? Role::kHost : Role::kControl;
  if (holder.role != role) {
    root.table("tls").reject("certificate", fmt::format("has the role {}, and this host needs {}",
                                                        name_of(holder.role), name_of(role)));
  }
  if (root.has("name") && root.name("name") != holder.name)
    root.reject("name", "the certificate says " + holder.name);
  config.name = holder.name;
  if (guest_host == nullptr) return;
  if (root.has("rack") && root.name("rack") != holder.rack)
    root.reject("rack", "the certificate says " + holder.rack);
  guest_host->rack = holder.rack;
  guest_host->guests.host = holder.name;
}

}  // namespace

Config read_config(const Path& file) {
  const ConfigTable root = ConfigTable::load(file);
  Config config;
  if (root.has("control") || root.has("store")) {
    config.role = read_control_host(root);
  } else {
    config.role = read_guest_host(root);
  }
  config.address = read_own_address(root);
  if (is_wildcard(config.address)) root.reject("address", "must be one that other hosts can reach");
  if (auto* host = std::get_if<ControlHostConfig>(&config.role))
    host->api_for_others = api_for_others(root.table("control"), host->api_address, config.address);
  config.data_dir = root.path("data_dir");
  config.boot_id = read_boot_id(root);
  if (root.has("failure_timeout")) {
    config.failure_timeout = root.duration("failure_timeout", 100ms, 10min);
  }
  config.daemon_memory = read_daemon_memory(root, config);
  if (root.has("log")) config.log = read_log(root.table("log"));
  config.tls = net::read_tls_files(root.table("tls"));
  read_certificate(root, config);
  return config;
}

}  // namespace gangway::daemon
