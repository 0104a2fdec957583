#include <sched.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "agent/agent.h"
#include "api/metrics.h"
#include "base/memory_limit.h"
#include "base/pool.h"
#include "daemon/old_notes.h"
#include "daemon/roles.h"
#include "dedup/holder_process.h"
#include "guest/memory.h"
#include "libvirt/host/autostart_check.h"
#include "libvirt/host/host.h"
#include "libvirt/host/start_hook.h"
#include "libvirt/migration/left_pause.h"
#include "libvirt/migration/notes.h"

namespace gangway::daemon {
namespace {

// Either id alone may be shared: the first by copies of a disk, the second by cheap boards.
uint64_t read_machine_id() {
  std::string ids;
  for (const char* file : {"/etc/machine-id", "/sys/class/dmi/id/product_uuid"}) {
    std::string id;
    std::ifstream(file) >> id;
    ids += id;
  }
  return ids.empty() ? 0 : page::hash_text(ids);
}

uint64_t name_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return page::hash_text(read_file("/proc/sys/kernel/random/boot_id") +
                         std::string(reinterpret_cast<const char*>(&allowed), sizeof allowed));
}

// Only the pages of domains go into a page cache.
std::unique_ptr<dedup::CacheHolder> open_cache_holder(const GuestHostConfig& host) {
  if (host.guests.libvirt_uri.empty()) return nullptr;
  try {
    return dedup::open_holder_processes(host.run_dir / "page-caches");
  } catch (const std::exception& error) {
    spdlog::warn("pulled pages will not outlast this daemon, and will spill to its disk early: {}",
                 error.what());
    return nullptr;
  }
}

}  // namespace

Task<> run_guest_host(const Config& config, const GuestHostConfig& host) {
  favour_the_loop();
  net::Credentials credentials(config.tls);
  net::Network network(credentials, config.address, config.failure_timeout);
  limit_queues_by(config.daemon_memory);
  network.peers().limit_memory(config.daemon_memory);
  api::Routes routes;
  api::add_monitoring(routes, credentials, nullptr);
  api::Server monitoring(credentials, std::bind_front(&api::Routes::answer, &routes));
  if (!host.metrics_address.empty()) monitoring.listen(host.metrics_address);
  agent::Agent agent(
      network,
      {.control_hosts = host.control_hosts,
       .memory_bytes = host.memory_bytes,
       .data_dir = config.data_dir,
       .run_dir = host.run_dir,
       .boot_id = config.boot_id,
       .machine = read_machine_id(),
       .cores = static_cast<uint32_t>(usable_cores()),
       .processors = name_processors(),
       .arrivals_log = host.arrivals_log,
       .guests = host.guests,
       .libvirt = host.guests.libvirt_uri.empty() ? nullptr : libvirt::open_host(host.guests),
       .unmanaged_libvirt = host.unmanaged_libvirt,
       .system_root = config.system_root(),
       .hooks = host.hooks,
       .nova = host.nova,
       .cpu_limiter = &cpu_limiter(),
       .cache_bytes = config.daemon_memory / 4,
       .cache_holder = open_cache_holder(host),
       .staging_limits = {host.max_staged_bytes, config.daemon_memory - memory_for_drains(host)}});
  network.listen();
  spdlog::info("gangwayd {} runs guests as {} of {}, at {}", GANGWAY_VERSION, config.name,
               host.rack, config.address);
  if (const guest::Doubt& doubt = guest::probe_tracking()) {
    spdlog::warn("every pause here will read all of its guest's memory: {}", *doubt);
  }
  // Only now is it certain that no old daemon runs, since it would have the port.
  if (agent::MoveFiles* files = agent.move_files()) {
    const ledger::Self self{config.name, config.boot_id};
    co_await convert_old_notes("/", host.run_dir, libvirt::kBesideLibvirt, self, *files,
                               libvirt::write_start_hook);
  }
  co_await agent.run();
}

Task<> leave_cluster(const Config& config, const GuestHostConfig& host) {
  if (host.guests.libvirt_uri.empty()) co_return;
  const agent::MoveFiles files(libvirt::open_host(host.guests)->moves_dir());
  if (!files.all().empty()) {
    throw Error(
        Error::kConflict,
        "{} is moving, or may run on another host; start gangwayd, let it settle, and try again",
        files.all().begin()->second.guest().name());
  }
  fmt::print(
      "{0} has no unsettled move. If it runs no domain, stop its daemon and run `gangway host "
      "forget {0} --has-left`.\n",
      config.name);
}

void stand_in_if_asked(std::span<char*> words) {
  libvirt::end_left_pause_if_asked(words);
  libvirt::answer_hook_if_asked(words);
  dedup::hold_cache_if_asked(words);
}

}  // namespace gangway::daemon
