#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cases.h"
#include "sim/cluster.h"
#include "sim/commands.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/store.h"
#include "sim/staging.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

constexpr char kUuid[] = "00000000-0000-0000-0000-000000000001";

Domain& set_up(uint64_t seed, const std::string& host) {
  world().random.seed(seed);
  add_libvirt_hosts(/*in_each_rack=*/2);
  Domain& domain = domains()[kUuid];
  domain.name = "db";
  domain.definition.autostart = true;
  libvirtd(machine_named(host)).define(kUuid, domain.definition);
  run_domain(boot_domain(machine_named(host), kUuid));
  start_domain_cluster();
  world().run_for(world().between(5s, 15s));
  return domain;
}

// Others migrate the domain from r3a to r1a, and r3a cannot say that it has gone.
Domain& leave_an_old_list(uint64_t seed, Fault fault) {
  Domain& domain = set_up(seed, "r3a");
  for (const char* host : {"r3a", "r3b"}) inflict(machine_named(host), fault, 60s);
  migrate_with_virsh(domain, *domain.qemu, machine_named("r1a"));
  return domain;
}

void await_end(const std::shared_ptr<const api::Drain>& drain) {
  require(world().run_until([&] { return drain->state() == proto::DrainRecord::FINISHED; }, 6min),
          "no progress: the drain");
  world().run_until([] { return domain_faults().in_force == 0; }, 1h);
}

// It loses power in the pause, with the pages of that attempt.
void lose_the_first_destination() {
  world().on_handover = [has_struck = false](const std::string& uuid) mutable {
    const auto record = record_of_domain(uuid);
    if (!record || !record->has_move() || std::exchange(has_struck, true)) return;
    world().after(0s, nullptr, [&lost = machine_named(record->move().destination())] {
      inflict(lost, Fault::kPowerLoss);
    });
  };
}

// The coordinator dies meanwhile, and half of the seeds have unreadable records.
void drain_and_count_resends(Time began) {
  if (world().one_in(2))
    damage_records_now_and_then([until = now() + 10s] { return now() < until; });
  world().after(world().between(0s, 5s), nullptr, [] {
    if (Machine* machine = coordinator_machine()) inflict(*machine, Fault::kKill);
  });
  const auto drain = drain_domains("r1", "r2");
  await_end(drain);
  await_calm();
  audit_resends(*drain, began, /*undisturbed=*/false);
}

}  // namespace

// The source loses power in the pause, and the move is undone. The domain must start there again,
// with its autostart.
void lose_a_source_beside_an_old_list(uint64_t seed) {
  const Domain& domain = leave_an_old_list(seed, Fault::kPartition);
  Machine& source = machine_named("r1a");
  world().on_handover = [&, has_struck = false](const std::string&) mutable {
    if (std::exchange(has_struck, true)) return;
    world().after(0s, nullptr,
                  [&] { inflict(source, Fault::kPowerLoss, world().between(1s, 8s)); });
  };
  await_end(drain_domains("r1"));
  await_calm();
  if (source.boots > 0 && domain.qemu->running &&
      world().seen.contains("a move's winner made up for an autostart"))
    note("a source that lost power beside an old list kept its autostart");
}

// The destination loses power at the handover, and is confirmed off. An old list is no proof that
// others have taken the domain, so the source must keep its definition.
void lose_a_destination_beside_an_old_list(uint64_t seed) {
  leave_an_old_list(seed, Fault::kNoLibvirtd);
  world().on_handover = [has_struck = false](const std::string& uuid) mutable {
    const auto record = record_of_domain(uuid);
    if (!record || !record->has_uncommitted() || std::exchange(has_struck, true)) return;
    Machine& lost = machine_named(record->owner());
    world().after(0s, nullptr, [&lost] { inflict(lost, Fault::kPowerLoss, 30s); });
    world().after(25s, nullptr, [&lost] {
      require(libvirtd(machine_named("r1a")).keeps(kUuid),
              "promise 3: db is defined only on {}, which is off", lost.name);
      note("a source kept a lost domain beside an old list");
    });
  };
  await_end(drain_domains("r1"));
  await_calm(settle_as_advised);
}

void resend_a_domains_pages(uint64_t seed) {
  set_up(seed, "r1a");
  lose_the_first_destination();
  drain_and_count_resends(now());
}

// A new coordinator takes the drain up while it cannot read the destination's record.
void resend_to_an_unreadable_host(uint64_t seed) {
  const Domain& domain = set_up(seed, "r1a");
  const Time began = now();
  lose_the_first_destination();
  const auto drain = drain_domains("r1", "r2");
  const auto has_moved = [&] {
    return domain.qemu->machine->rack == "r2" && !record_of_domain(kUuid);
  };
  require(world().run_until(has_moved, 3min), "no progress: the second move");
  if (drain->state() == proto::DrainRecord::FINISHED) return;
  inflict(*coordinator_machine(), Fault::kKill, 10ms);
  for (const std::string key : {"/gangway/hosts/r2a", "/gangway/hosts/r2b"}) {
    the_store().damage(key);
    world().after(5s, nullptr, [key] { the_store().repair(key); });
  }
  await_end(drain);
  await_calm();
  audit_resends(*drain, began, /*undisturbed=*/false);
  if (drain->resent() > 0) note("a resend to a host with an unreadable record was counted");
}

// The destination rack loses its disks between a staging and its drain.
void resend_staged_pages(uint64_t seed) {
  set_up(seed, "r1a");
  const Time began = now();
  world().stages = true;
  for (const char* host : {"r3a", "r3b"})  // so that the staging goes to r2
    inflict(machine_named(host), Fault::kNoLibvirtd, 60s);
  world().run_for(1s);
  stage_if_asked("r1", kDomainCap);
  for (const char* host : {"r2a", "r2b"}) {
    inflict(machine_named(host), Fault::kPowerLoss);
    wipe_disk(machine_named(host));
  }
  drain_and_count_resends(began);
}

}  // namespace gangway::sim
