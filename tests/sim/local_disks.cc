#include "sim/local_disks.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "control/requests/domain_api.h"
#include "control/restore/accept_store.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

constexpr char kUuid[] = "00000000-0000-0000-0000-000000000001";
constexpr std::array kHosts{"r1a", "r1b", "r2a", "r2b"};
constexpr std::array kControlHosts{"c1", "c2", "c3"};
constexpr int kDrains = 3, kEventsInDrain = 6;

std::string& current() { return domains().at(kUuid).local_disk; }
bool has_lost_store = false;

Path disk_on(const Machine& machine) { return disk_directories_of(machine).on_host(kLocalDisk); }

void write_disk(const Machine& machine) {
  current().assign(3 * kPageSize + world().below(kPageSize), '\0');
  for (size_t at = 0; at < current().size(); at += 100)
    current()[at] = static_cast<char>(world().random());
  replace_file(disk_on(machine), current());
}

// A host that is off counts too. An old copy does not, since it expires.
void check_disks() {
  bool is_kept = false;
  for (const char* host : kHosts) {
    for (const auto& file :
         std::filesystem::directory_iterator(disk_on(machine_named(host)).parent_path()))
      is_kept |= file.path().extension() != ".old" && read_file(file) == current();
  }
  require(is_kept, "promise 4: no host has the current disk");
  world().after(1s, nullptr, check_disks);
}

// A boot may also get past a move file, as when libvirt has lost the hook. It then only reads.
void boot_wherever_possible() {
  for (const char* host : kHosts) {
    const Machine& machine = machine_named(host);
    if (!machine.powered || !libvirtd(machine).keeps(kUuid)) continue;
    if (!exists(disk_on(machine))) {
      require(is_fenced(machine, kUuid), "promise 3: {} has the domain without its disk", host);
      note("a boot found no disk");
      continue;
    }
    const bool is_current = read_file(disk_on(machine)) == current();
    if (is_fenced(machine, kUuid)) {
      require(is_current || has_lost_store, "promise 2: {} has an old disk under its name", host);
      continue;
    }
    require(is_current, "promise 2: the domain boots an old or torn disk on {}", host);
    if (domains().at(kUuid).wish == Domain::Wish::kStopped) {
      write_disk(machine);
    } else if (active_on(machine, kUuid) == nullptr && libvirtd(machine).outages == 0) {
      run_domain(boot_domain(machine_named(host), kUuid));
    }
  }
}

// Often in a move, and seldom otherwise, since each write makes the simulator copy the file.
void keep_writing() {
  Qemu& qemu = *domains().at(kUuid).qemu;
  if (qemu.alive && qemu.running) write_local_disk(qemu);
  const bool is_moving = is_fenced(*qemu.machine, kUuid);
  world().after(world().between(1ms, is_moving ? 30ms : 1s), nullptr, keep_writing);
}

// The guest cannot run between the two ends' copies, so even accepted old disks must be current.
void settle_on(const std::string& host, bool accepts_old_disks) {
  api::SettleVm request;
  request.set_name("db");
  request.set_host(host);
  request.set_ignore_silent_hosts(true);
  request.set_accept_old_disks(accepts_old_disks);
  spdlog::info("ADMINISTRATOR: {}", request.ShortDebugString());
  ask_the_coordinator([request](control::Coordinator& coordinator) -> Task<> {
    control::DomainApi api(coordinator);
    const auto error = co_await try_await(api.settle(request, "sim"));
    const std::string answer = error ? error->what() : "done";
    spdlog::info("vm settle --on {}: {}", request.host(), answer);
    if (absl::StrContains(answer, "--accept-old-disks")) note("old disks were refused");
  });
}

const Machine* machine_with_disk() {
  for (const char* host : kHosts) {
    const Machine& machine = machine_named(host);
    if (exists(disk_on(machine)) && libvirtd(machine).keeps(kUuid)) return &machine;
  }
  return nullptr;
}

void drain_once(const std::string& rack) {
  ask_the_coordinator([rack](control::Coordinator& coordinator) -> Task<> {
    api::DrainRequest request;
    request.add_places(rack);
    request.add_to(rack == "r1" ? "r2" : "r1");
    request.set_move_definitions(true);
    api::Cordon uncordon;
    uncordon.add_places(request.to(0));
    control::ClusterApi cluster(coordinator);
    co_await try_await(cluster.cordon(uncordon, "sim"));
    co_await control::DrainApi(coordinator).start_drain(request, "sim");
  });
}

void lose_the_store(const Store& backup) {
  spdlog::info("FAULT: the store is lost");
  has_lost_store = true;
  serving_store() = nullptr;
  for (const char* name : kControlHosts) kill_daemon(machine_named(name));
  world().run_for(30s);  // no request to the lost store is on its way by then
  boot_wherever_possible();
  serving_store() = &(the_store() = backup);
  for (const char* name : kControlHosts) start_daemon(machine_named(name), kDomainCap);
}

// Without a verdict, the administrator tries any host, and accepts old disks only on the last one
// that has any.
void mend() {
  boot_wherever_possible();
  ask_the_coordinator([](control::Coordinator& coordinator) -> Task<> {
    control::ClusterApi api(coordinator);
    const api::Status status = co_await api.status();
    if (status.disputes().empty()) co_return;
    api::AcceptStore request;
    request.set_store_id(status.store_id());
    co_await control::accept_store(coordinator, request, "sim");
    note("a backup was accepted");
  });
  const auto is_defined = [](const char* host) {
    return libvirtd(machine_named(host)).keeps(kUuid);
  };
  settle_on(kHosts[world().below(kHosts.size())], std::ranges::count_if(kHosts, is_defined) == 1);
}

// Returns the destination at some moment in the move, or null if none gets that far.
Machine* await_move() {
  Machine* destination = nullptr;
  const bool is_late = !world().one_in(3);
  const auto has_begun = [&] {
    const auto record = record_of_domain(kUuid);
    if (record && record->has_move()) destination = &machine_named(record->move().destination());
    return destination != nullptr && (!is_late || is_fenced(*destination, kUuid));
  };
  if (!world().run_until(has_begun, 30s)) return nullptr;
  world().run_for(world().between(0ms, is_late ? 12ms : 40ms));
  return destination;
}

// The same for a running guest, whose pause comes long after the destination's move file.
Machine* await_pause() {
  Machine* destination = await_move();
  if (destination == nullptr || world().one_in(3)) return destination;
  world().run_until([] { return domains().at(kUuid).qemu->hold.has_value(); }, 10s);
  world().run_for(world().between(0ms, 25ms));
  return destination;
}

bool has_torn_copy(const Machine& machine) {
  return std::ranges::any_of(std::filesystem::directory_iterator(disk_on(machine).parent_path()),
                             [](const Path& file) { return file.extension() == ".partial"; });
}

void run_workload(uint64_t seed, bool runs) {
  world().random.seed(seed);
  add_libvirt_hosts(/*in_each_rack=*/2);
  for (const char* host : kHosts) create_directories(disk_on(machine_named(host)).parent_path());
  Domain& domain = domains()[kUuid] = {.name = "db", .has_local_disk = true};
  libvirtd(machine_named("r1a")).define(kUuid, domain.definition);
  boot_domain(machine_named("r1a"), kUuid).alive = runs;
  write_disk(machine_named("r1a"));
  if (runs) {
    run_domain(*domain.qemu);
    keep_writing();
  } else {
    domain.wish = Domain::Wish::kStopped;
  }
  start_domain_cluster();
  check_disks();
  world().run_for(15s);

  for (int drain = 0; drain < kDrains && !has_lost_store; ++drain) {
    const Machine& source = *machine_with_disk();
    const Store before = the_store();
    drain_once(source.rack);
    const uint64_t trouble = world().below(4);
    if (trouble == 0) begin_domain_faults();
    Machine* destination = runs ? await_pause() : await_move();
    if (destination != nullptr && has_torn_copy(*destination)) note("a fault met a torn copy");
    if (destination != nullptr && trouble == 1 && runs) {
      inflict(world().one_in(2) ? machine_named(source.name) : *destination, Fault::kKill,
              world().between(1s, 40s));
    } else if (destination != nullptr && trouble == 1) {
      lose_the_store(Store(world().one_in(2) ? before : the_store()));
    } else if (destination != nullptr && trouble > 1) {
      inflict(world().one_in(3) ? machine_named(source.name) : *destination, Fault::kPowerLoss,
              world().between(1s, 40s));
    }
    for (int event = 0; event < kEventsInDrain; ++event) {
      world().run_for(world().between(0s, world().one_in(4) ? 100ms : 6s));
      boot_wherever_possible();
      const char* host = kHosts[world().below(kHosts.size())];
      settle_on(host,
                runs ? has_torn_copy(machine_named(host)) : !has_lost_store && world().one_in(4));
    }
    stop_domain_faults();
    world().run_for(1100ms);
    world().run_until([] { return domain_faults().in_force == 0; }, 1h);
    world().run_for(40s);  // for the drain's next attempts
    await_calm(mend);
    require(machine_with_disk() != nullptr, "promise 3: no host can start the domain");
    if (machine_with_disk() != &source) note("a local disk moved");
    boot_wherever_possible();
  }
  for (const char* host : kHosts) {
    for (const auto& file :
         std::filesystem::directory_iterator(disk_on(machine_named(host)).parent_path())) {
      for (const char* ending : {".moving", ".partial", ".whole"})
        require(file.path().extension() != ending, "{} is left with a disk in mid-move", host);
      if (file.path().extension() == ".kept") note("a loser kept its disk");
    }
  }
}

}  // namespace

void run_local_disk_workload(uint64_t seed) { run_workload(seed, /*runs=*/false); }
void run_running_disk_workload(uint64_t seed) { run_workload(seed, /*runs=*/true); }

}  // namespace gangway::sim
