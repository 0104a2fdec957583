#include "sim/bystanders.h"

#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/domains.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/gauges.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/slow_hosts.h"

namespace gangway::sim {
namespace {

constexpr uint64_t kCap = 25'000'000'000;
constexpr size_t kPages = 128;
constexpr Duration kBetweenWrites = 4ms;
constexpr uint64_t kPagesInWrite = 16;

struct Scene {
  int sources = 1;       // in r1
  int destinations = 0;  // in r2
  int domains = 1;
  // So many writes draw from one set of pages, which is replaced after that time.
  uint64_t shared_percent = 0;
  uint64_t shared_pages = 500;
  Duration shared_for = 24h;
};

auto& running = *new std::set<std::string>;  // domains that have run since their last stop
int stops = 0;

// Only once it has begun to move, which is enough for a pause to have new pages for most dedup
// servers.
void keep_writing(const std::string& uuid, const Scene& scene, bool has_begun = false) {
  Qemu& qemu = *domains().at(uuid).qemu;
  if (qemu.machine->rack != "r1") return;
  if (qemu.running) running.insert(uuid);
  has_begun |= qemu.migrating;
  for (uint64_t i = 0; qemu.running && has_begun && i < kPagesInWrite; ++i) {
    const size_t page = world().below(kPages);
    const uint64_t shared = now().time_since_epoch() / scene.shared_for * scene.shared_pages +
                            world().below(1 + world().below(scene.shared_pages)) + 1;
    store_at(reinterpret_cast<uint8_t*>(&qemu.memory[page * kPageSize]),
             world().below(100) < scene.shared_percent ? shared : world().random());
    qemu.dirty->insert(page);
  }
  world().after(kBetweenWrites, nullptr, [=] { keep_writing(uuid, scene, has_begun); });
}

void set_up(const Scene& scene, std::function<void()> on_stop = [] {}) {
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (const auto& [rack, hosts] : {std::pair("r1", scene.sources), {"r2", scene.destinations}}) {
    for (int host = 0; host < hosts; ++host) {
      add_machine(fmt::format("{}-{:02}", rack, host), rack);
      world().machines.back().has_libvirt = true;
      world().machines.back().computing_takes = 3ms;
    }
  }
  for (int number = 0; number < scene.domains; ++number) {
    const std::string uuid = fmt::format("00000000-0000-0000-0000-{:012}", number);
    Domain& domain = domains()[uuid];
    domain.name = fmt::format("d{}", number);
    domain.pages = kPages;
    Machine& host = machine_named(fmt::format("r1-{:02}", number % scene.sources));
    libvirtd(host).define(uuid, domain.definition);
    Qemu& qemu = boot_domain(host, uuid);
    std::ranges::fill(qemu.memory, 0);
    qemu.dirty.emplace();
    run_domain(qemu);
    keep_writing(uuid, scene);
  }
  enforce_cap(kCap);
  for (Machine& machine : world().machines) start_daemon(machine, kCap);
  write_back_now_and_then();
  send_libvirt_events();
  audit_the_domains();
  world().on_handover = [on_stop = std::move(on_stop)](const std::string& uuid) {
    if (running.erase(uuid) == 0) return;
    ++stops;
    on_stop();
  };
  world().run_for(5s);
}

void stall(Machine& host, Duration length) {
  if (std::exchange(host.daemon->stopped, true)) return;
  spdlog::info("STALL: {} for {}", host.name, format_duration(length));
  world().after(length, nullptr, [&host] { world().resume(*host.daemon); });
}

// A host runs for a while between two stalls, so that they never add up to a failure.
void stall_now_and_then(Machine& host, Duration mean_gap) {
  const Duration length = world().between(200ms, 500ms);
  world().after(world().between(500ms, 2 * mean_gap - 500ms), nullptr, [&host, mean_gap, length] {
    stall(host, length);
    world().after(length, nullptr, [&host, mean_gap] { stall_now_and_then(host, mean_gap); });
  });
}

void stall_the_rack_now_and_then(Duration mean_gap) {
  for (Machine& host : world().machines) {
    if (host.rack == "r2") stall_now_and_then(host, mean_gap);
  }
}

api::Drain drain(const std::string& place, Duration max_pause) {
  const Time began = now();
  const auto drain = drain_domain_racks({place}, "r2", max_pause);
  require(world().run_until([&] { return drain->state() == proto::DrainRecord::FINISHED; }, 10min),
          "no progress: the drain");
  audit_resends(*drain, began, /*undisturbed=*/true);
  return *drain;
}

void drain_with_stops(int most, Duration max_pause) {
  require(drain("r1", max_pause).safe_to_switch_off() && stops <= most,
          "domains were stopped {} times", stops);
}

// For a scene with one domain.
Machine& destination() {
  return machine_named(record_of_domain(domains().begin()->first)->move().destination());
}

Machine& leader_of(const Machine& host) {
  return machine_named(member_of(host.daemon)->leader()->peer().name);
}

}  // namespace

void run_bystander_workload(uint64_t seed) {
  world().random.seed(seed);
  const Duration mean_gap = seed % 2 == 0 ? 10s : 20s;
  const Scene scene{
      .sources = 25, .destinations = 32, .domains = 100, .shared_percent = seed % 4 < 2 ? 0U : 10U};
  set_up(scene);
  stall_the_rack_now_and_then(mean_gap);
  world().run_for(mean_gap);
  const Time began = now();
  // One drain of the rack would have nearly all its pauses at one moment.
  int moved = 0;
  for (int host = 0; host < scene.sources; ++host)
    moved += drain(fmt::format("r1-{:02}", host), 300ms).moves().committed();
  spdlog::info("BYSTANDERS: a stall every {} s, {}% shared: {} pauses, {} moved, in {:.1f} s",
               mean_gap / 1s, scene.shared_percent, stops, moved, to_seconds(now() - began));
}

// It leads nothing, and has no page. It only serves shards. With odd seeds the pause also has pages
// that were claimed in a round, and overwritten before their pull.
void stall_a_bystander_in_a_pause(uint64_t seed) {
  world().random.seed(seed);
  const Scene scene{.destinations = 3 + static_cast<int>(world().below(6)),
                    .shared_percent = seed % 2 * 50};
  set_up(scene, [] {
    std::vector<Machine*> bystanders;
    for (Machine& host : world().machines) {
      if (host.rack == "r2" && &host != &destination() && &host != &leader_of(host))
        bystanders.push_back(&host);
    }
    stall(*bystanders[world().below(bystanders.size())], 1200ms);
  });
  drain_with_stops(1, 300ms);
  note("a pause did not wait for a stalled dedup server");
}

// The pause outlasts its first grant, since its destination is slow to begin.
void stall_a_leader_in_a_long_pause(uint64_t seed) {
  world().random.seed(seed);
  set_up({.destinations = 8}, [] {
    Machine& leader = leader_of(destination());
    if (&leader == &destination()) return;
    stall(destination(), 180ms);
    world().after(170ms, nullptr, [&leader] { stall(leader, 1200ms); });
    note("a pause did not wait for a stalled leader");
  });
  drain_with_stops(1, 600ms);
}

// Its rounds are slow meanwhile, and so would its pause be. A second stop waits longer for quick
// rounds than the first.
void slow_a_source_for_a_while(uint64_t seed) {
  world().random.seed(seed);
  set_up({.destinations = 3});
  const bool is_brief = seed % 2 == 0;
  Machine& source = machine_named("r1-00");
  source.computing_takes = 80ms;
  world().after(is_brief ? 9s : 28s, nullptr, [&source] { source.computing_takes = {}; });
  drain_with_stops(is_brief ? 1 : 2, 300ms);
  note("a pause waited until its source had recovered");
}

// One move's pause fits its limit there, but not beside the other moves' rounds.
void drain_a_source_with_one_core(uint64_t seed) {
  world().random.seed(seed);
  const Scene scene{.destinations = 4, .domains = 16};
  set_up(scene);
  Machine& source = machine_named("r1-00");
  source.has_one_core = true;
  source.computing_takes = world().between(8ms, 11ms);
  const Time began = now();
  drain_with_stops(2 * scene.domains, 300ms);
  spdlog::info("ONE CORE: {} pauses in {:.1f} s", stops, to_seconds(now() - began));
  note("pauses took turns at their source's only core");
}

// Pauses, rounds and the servers themselves all want the same new pages, while views change.
void race_for_a_stalled_servers_pages(uint64_t seed) {
  world().random.seed(seed);
  const Scene scene{.sources = 6,
                    .destinations = 3 + static_cast<int>(world().below(3)),
                    .domains = 36,
                    .shared_percent = 90,
                    .shared_pages = kPages,
                    .shared_for = world().between(20ms, 300ms)};
  set_up(scene, [hosts = scene.destinations] {
    if (!world().one_in(3)) return;
    const auto is_stalled = [](const Machine& host) { return host.daemon->stopped; };
    if (std::ranges::none_of(world().machines, is_stalled)) {
      stall(machine_named(fmt::format("r2-{:02}", world().below(hosts))),
            world().between(10ms, 100ms));
    }
  });
  std::optional<SlowHosts> slow_hosts;
  if (world().one_in(2)) slow_hosts.emplace();
  require(drain("r1", 2s).safe_to_switch_off(), "the drain is not safe");
  note("pauses raced for a stalled server's pages");
}

}  // namespace gangway::sim
