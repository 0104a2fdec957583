#include <spdlog/spdlog.h>

#include "base/lists.h"
#include "sim/audit.h"
#include "sim/cases.h"
#include "sim/cluster.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/stalls.h"
#include "sim/workload.h"

namespace gangway::sim {
namespace {

constexpr uint64_t kCap = 20'000'000;

proto::GuestRecord record_of(const std::string& guest) {
  return the_store().all<proto::GuestRecord>("guests").at(guest);
}

// Guest g0 is on r1a, and g1 on r1b. Rack r2 has a host to spare only if that is asked for.
void set_up(uint64_t seed, int guests, bool has_spare_host) {
  world().random.seed(seed);
  audit_the_ledger();
  enforce_cap(kCap);
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (const std::string host : {"r1a", "r1b", "r2a", "r2b", "r3a", "r3b"})
    add_machine(host, host.substr(0, 2));
  if (has_spare_host) add_machine("r2c", "r2");
  for (Machine& machine : world().machines) start_daemon(machine, kCap);
  write_back_now_and_then();
  api::CreateVms request;
  for (int number = 0; number < guests; ++number) {
    const std::string name = fmt::format("g{}", number);
    Tenant& tenant = tenants()[name];
    tenant.pages = 16 + world().below(30);
    tenant.between_writes = 30ms;
    api::NewVm& vm = *request.add_vms();
    vm.set_host(number == 0 ? "r1a" : "r1b");
    vm.mutable_definition()->set_name(name);
    vm.mutable_definition()->set_memory_bytes(tenant.pages * kPageSize);
    vm.mutable_definition()->mutable_emulated();
  }
  give_order([request](control::Coordinator& coordinator) -> Task<> {
    co_await control::GuestApi(coordinator).create_vms(request, "sim");
  });
  await_emulated_calm();
}

// Returns the guest's host, which has one replica of its image, and the only one that is damaged.
Machine& set_up_an_image(uint64_t seed) {
  set_up(seed, /*guests=*/1, /*has_spare_host=*/true);
  drain_under_the_rule(kCap);
  await_emulated_calm();
  world().run_for(world().between(0s, 20s));
  Machine& host = machine_named(record_of("g0").owner());
  require(has(record_of("g0").image().hosts(), host.name), "g0 has no replica on its host");
  host.disk_damaged = true;
  host.out_until = Time::max() - 1s;
  return host;
}

void await_restore_on(const Machine& host, const std::string& path) {
  const Tenant& guest = tenants().at("g0");
  require(world().run_until([&] { return guest.is_running(); }, 3min),
          "no progress: g0 is not restored");
  if (&guest.machine() == &host && world().seen.contains("a guest was restored")) note(path);
  await_emulated_calm();
}

void as_soon_as(std::function<bool()> condition, std::function<void()> event) {
  world().after(100us, nullptr, [=] { condition() ? event() : as_soon_as(condition, event); });
}

// Guest g0 runs on r2b. Only r3 can take over the replica on r2a, and it will read from r2a.
void set_up_an_off_rack_copy(uint64_t seed) {
  set_up(seed, /*guests=*/1, /*has_spare_host=*/false);
  machine_named("r2a").refuses_guests = true;
  drain_under_the_rule(kCap);
  await_emulated_calm();
  require(record_of("g0").owner() == "r2b", "g0 is not on r2b");
}

void wipe_r3() {
  spdlog::info("FAULT: r3 loses power, and its disks come back empty");
  const Duration length = world().between(100ms, 900ms);
  for (Machine* host : {&machine_named("r3a"), &machine_named("r3b")}) {
    host->disk_damaged = true;
    host->out_until = now() + length;
    cut_power(*host);
    wipe_disk(*host);
    world().after(length, nullptr, [host] {
      host->mute = false;
      restore_power(*host);
      start_daemon(*host, kCap);
    });
  }
}

bool has_r3a_received_pages() {
  const Path log = machine_named("r3a").arrivals_log();
  return exists(log) && file_size(log) > 0;
}

api::Drain drain_r2a_and_count_resends() {
  const Time began = now();
  const api::Drain drain = drain_replicas_of("r2a", kCap);
  audit_resends(drain, began, /*undisturbed=*/false);
  await_emulated_calm();
  return drain;
}

}  // namespace

// A pause is one of the source's first urgent calls, so each seed lets another of those hang.
void hang_before_a_pause(uint64_t seed) {
  constexpr uint64_t kCallsTried = 10;
  set_up(seed, /*guests=*/1, /*has_spare_host=*/false);
  Machine& source = machine_named("r1a");
  const uint64_t hanging = 1 + seed % kCallsTried;
  uint64_t calls = 0;
  world().on_urgent_call = [&](Machine& machine) {
    if (&machine != &source || ++calls != hanging) return;
    spdlog::info("FAULT: the threads of r1a hang");
    source.hung = true;
    source.out_until = now() + 45s;
    world().after(30s, nullptr, [&] { source.hung = false; });
  };
  world().on_pause = [&](const std::string&) {
    if (calls == hanging) note("a source's threads hung just before its pause");
  };
  drain_under_the_rule(kCap);
  await_emulated_calm();
}

// Both disks of the only rack fill up in the pause, so every try to copy the image fails. The
// mirror makes its first try late, and what it fetches then is no progress.
void refuse_a_copy(uint64_t seed) {
  set_up(seed, /*guests=*/1, /*has_spare_host=*/false);
  const auto fill = [](bool is_full) {
    for (const char* host : {"r2a", "r2b"}) {
      machine_named(host).disk_full = is_full;
      machine_named(host).out_until = is_full ? Time::max() - 1s : now() + 10s;
    }
  };
  world().on_load_in_pause = [&](Machine& destination) {
    fill(true);
    Machine& mirror = machine_named(destination.name == "r2a" ? "r2b" : "r2a");
    world().after(0s, nullptr, [&mirror] { kill_daemon(mirror); });
    world().after(world().between(10s, 40s), nullptr, [&mirror] { start_daemon(mirror, kCap); });
  };
  const api::Drain drain = drain_under_the_rule(kCap);
  if (!drain.stalled_on().empty() && !record_of("g0").image().wanted().empty())
    note("a drain gave up on a copy that full disks refused");
  world().on_load_in_pause = [](Machine&) {};
  fill(false);
  await_emulated_calm();
}

// The destination rack loses power after two handovers. One guest goes back to its paused copy, and
// the other, which has a disk, is booted elsewhere. The second is progress.
void return_one_guest_as_another_leaves(uint64_t seed) {
  set_up(seed, /*guests=*/2, /*has_spare_host=*/false);
  tenants().at("g1").writes_to_disk = true;
  const std::array destinations{&machine_named("r2a"), &machine_named("r2b")};
  world().on_load_in_pause = [&](Machine&) {  // so that neither move commits
    for (Machine* host : destinations) host->disk_fault = Machine::kHangs;
  };
  int handovers = 0;
  world().on_resume_before_commit = [&](const std::string&) {
    if (++handovers != 2) return;
    world().after(world().between(4s, 6s), nullptr, [&] {
      spdlog::info("FAULT: r2 loses power");
      for (Machine* host : destinations) {
        host->out_until = Time::max() - 1s;
        cut_power(*host);
      }
    });
  };
  const api::Drain drain = drain_under_the_rule(kCap);
  if (!drain.stalled_on().empty() && record_of("g0").owner() == "r1a" &&
      machine_named(record_of("g1").owner()).rack == "r3")
    note("one guest returned as another left, and the drain gave up");
  for (Machine* host : destinations) {
    host->disk_fault = Machine::kSound;
    restore_power(*host);
    start_daemon(*host, kCap);
  }
  await_emulated_calm();
}

// The new daemon has yet to list the log in which it would store the frames that it fetches.
void restore_on_a_hung_disk(uint64_t seed) {
  Machine& host = set_up_an_image(seed);
  kill_daemon(host);
  start_daemon(host, kCap);
  world().run_for(world().between(1s, 5s));
  spdlog::info("FAULT: the disk of {} hangs for good, and its guest crashes", host.name);
  host.disk_fault = Machine::kHangs;
  crash_guest_on(host);
  await_restore_on(host, "a guest was restored on a disk that hangs");
}

// The disk is slow, and may take a few frames. So the log can have queued all frames of the image
// before the first write fails.
void restore_on_an_empty_and_full_disk(uint64_t seed) {
  Machine& host = set_up_an_image(seed);
  spdlog::info("FAULT: {} loses power, and its disk comes back empty and full", host.name);
  cut_power(host);
  wipe_disk(host);
  host.vault_capacity = world().below(tenants().at("g0").pages * kPageSize / 8);
  host.slowness = proto::SLOW_DISK;
  restore_power(host);
  start_daemon(host, kCap);
  await_restore_on(host, "a guest was restored on an empty and full disk");
}

// Only the replica's holder still knows of the first crossing.
void resend_a_replica(uint64_t seed) {
  set_up_an_off_rack_copy(seed);
  as_soon_as(has_r3a_received_pages, wipe_r3);
  drain_r2a_and_count_resends();
}

// The second coordinator finds the copy done, and no record names its sender any more.
void resend_a_replica_under_two_coordinators(uint64_t seed) {
  set_up_an_off_rack_copy(seed);
  as_soon_as(has_r3a_received_pages, wipe_r3);
  as_soon_as([] { return !has(record_of("g0").image().hosts(), "r2a"); },
             [] {
               Machine& coordinator = *coordinator_machine();
               spdlog::info("FAULT: kill: {}", coordinator.name);
               kill_daemon(coordinator);
               start_daemon(coordinator, kCap);
             });
  if (drain_r2a_and_count_resends().resent() > 0)
    note("a new coordinator counted the resends of a replica");
}

// The new holder falls mute while pages are on their way to it, so nobody is told that they arrive.
void lose_a_replicas_pages_in_flight(uint64_t seed) {
  constexpr uint64_t kBurstOfPages = 8 * kKiB;  // no other message is as long
  set_up_an_off_rack_copy(seed);
  const auto sent = std::make_shared<uint64_t>(bytes_out_of("r2"));
  as_soon_as(
      [=] { return bytes_out_of("r2") - std::exchange(*sent, bytes_out_of("r2")) > kBurstOfPages; },
      [] {
        machine_named("r3a").mute = true;
        world().after(20ms, nullptr, wipe_r3);
      });
  const api::Drain drain = drain_r2a_and_count_resends();
  if (drain.pages().lost_in_flight() > 0 && has(drain.uncounted_racks(), "r3"))
    note("a replica's pages were lost in flight, and the report said so");
}

}  // namespace gangway::sim
