#include "sim/workload.h"

#include <spdlog/spdlog.h>

#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/store.h"
#include "sim/fakes/wire.h"
#include "sim/faults.h"
#include "sim/slow_hosts.h"
#include "sim/staging.h"
#include "sim/stalls.h"
#include "sim/throttles.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

constexpr Duration kMaxRecovery = 180s;

void build_cluster(uint64_t cap, uint64_t most_hosts = 4) {
  for (const char* name : {"c1", "c2", "c3"}) add_machine(name, "");
  for (const std::string rack : {"r1", "r2", "r3"}) {
    for (uint64_t host = 0, hosts = 2 + world().below(most_hosts - 1); host < hosts; ++host) {
      add_machine(fmt::format("{}{}", rack, static_cast<char>('a' + host)), rack);
    }
  }
  for (Machine& machine : world().machines) start_daemon(machine, cap);
}

void await(const std::shared_ptr<const bool>& done, std::string_view what) {
  require(world().run_until([&] { return *done; }, kMaxRecovery), "no progress: {}", what);
}

void create_guests(bool large) {
  const bool grouped = world().one_in(3);
  api::CreateVms request;
  for (uint64_t guest = 0, guests = 2 + world().below(7); guest < guests; ++guest) {
    const std::string name = fmt::format("g{}", guest);
    Tenant& tenant = tenants()[name];
    tenant.pages = 16 + world().below(large || world().one_in(8) ? 600 : 100);
    tenant.between_writes = std::array{2ms, 10ms, 30ms, 100ms, 300ms, 300ms}[world().below(6)];
    tenant.devices = static_cast<Tenant::Devices>(world().below(3));
    tenant.writes_to_disk = world().one_in(8);
    api::NewVm& vm = *request.add_vms();
    vm.set_rack(guest < 2 || !world().one_in(4) ? "r1" : "r2");
    vm.mutable_definition()->set_name(name);
    vm.mutable_definition()->set_memory_bytes(tenant.pages * kPageSize);
    vm.mutable_definition()->set_tenant("tenant");
    vm.mutable_definition()->set_isolated(world().one_in(8));
    vm.mutable_definition()->mutable_emulated();
    if (guest < 2 && grouped) vm.mutable_definition()->set_group("pair");
  }
  await(give_order([request](control::Coordinator& coordinator) -> Task<> {
          proto::GroupRecord group;
          group.set_name("pair");
          group.set_separate_hosts(true);
          group.set_max_moving(1);
          co_await control::ClusterApi(coordinator).set_group(group, "sim");
          co_await control::GuestApi(coordinator).create_vms(request, "sim");
        }),
        "creating the guests");
  await_emulated_calm();
}

// Whatever an administrator does again is safe, so this may be begun many times.
Task<> drain_rack(control::Coordinator& coordinator, api::DrainRequest request, api::Drain& drain) {
  if (drain.id().empty()) {
    const Time asked = now();
    const api::Drain started = co_await control::DrainApi(coordinator).start_drain(request, "sim");
    audit_freshness(started, asked);
    if (started.safe_to_switch_off()) audit_drained(started);
    if (drain.id().empty()) drain = started;  // a later attempt may have been answered first
  }
  api::WatchDrain watch;
  watch.set_id(drain.id());
  watch.set_wait_ms(1000);
  for (api::Drain latest; drain.state() != proto::DrainRecord::FINISHED;) {
    const Time asked = now();
    latest = co_await control::DrainApi(coordinator).watch_drain(watch);
    audit_freshness(latest, asked + watch.wait_ms() * 1ms);
    if (drain.state() == proto::DrainRecord::FINISHED) co_return;
    drain = latest;
    if (drain.safe_to_switch_off()) audit_drained(drain);
  }
}

// Another client, who does not know which control host to believe. Setting the cap that the drain
// already has changes nothing, so the store need not be written to.
void look_on(const std::shared_ptr<const api::Drain>& drain,
             const std::shared_ptr<const bool>& done) {
  if (*done) return;
  world().after(world().between(0s, 1s), nullptr, [=] { look_on(drain, done); });
  if (drain->id().empty()) return;
  ask_all_who_think_they_lead([drain](control::Coordinator& coordinator) -> Task<> {
    const Time asked = now();
    if (world().one_in(2)) {
      api::WatchDrain watch;
      watch.set_id(drain->id());
      watch.set_wait_ms(world().below(2000));
      const api::Drain answer = co_await control::DrainApi(coordinator).watch_drain(watch);
      audit_freshness(answer, asked + watch.wait_ms() * 1ms);
    } else {
      api::UpdateDrain update_drain;
      update_drain.set_id(drain->id());
      update_drain.set_action(api::UpdateDrain::SET_CAP);
      update_drain.set_cap_bits_per_second(drain->cap_bits_per_second());
      audit_freshness(co_await control::DrainApi(coordinator).update_drain(update_drain, "sim"),
                      asked);
    }
  });
}

void steer(const api::Drain& drain, api::UpdateDrain::Action action) {
  api::UpdateDrain request;
  request.set_id(drain.id());
  request.set_action(action);
  await(give_order([request](control::Coordinator& coordinator) -> Task<> {
          co_await try_await(control::DrainApi(coordinator).update_drain(request, "sim"));
        }),
        "steering a drain");
}

// A pause is no failure, so it excuses no page that is lost or crosses again.
void pause_now_and_then(const api::Drain& drain, const bool& done) {
  for (uint64_t pauses = 1 + world().below(8); pauses > 0; --pauses) {
    if (world().run_until([&] { return done; }, world().between(50ms, 1s))) return;
    steer(drain, api::UpdateDrain::PAUSE);
    world().run_for(world().between(0s, 1s));
    steer(drain, api::UpdateDrain::RESUME);
    note("a drain with no fault was paused");
  }
}

void stage_in_vain(const std::string& rack, uint64_t cap, Faults& faults) {
  const Time began = now();
  faults.begin();
  stage_if_asked(rack, cap);
  world().run_for(world().between(2s, 8s));
  faults.end();
  faults.resume_drains();
  stage_if_asked(rack, cap);  // sends again what the faults have destroyed
  for (const api::Drain& staging : cancel_stagings())
    audit_resends(staging, began, /*undisturbed=*/false);
  await_emulated_calm();
}

void drain(const std::string& rack, const std::string& to, uint64_t cap, Faults* faults) {
  api::DrainRequest request;
  request.add_places(rack);
  if (!to.empty()) request.add_to(to);
  request.set_cap_bits_per_second(cap);
  if (world().one_in(4)) request.set_max_pause_us(5'000'000);  // so that final rounds are large
  spdlog::info("draining {} at {}", rack, format_bit_rate(cap));
  const Time began = now();
  if (world().stages && faults != nullptr && world().one_in(4)) stage_in_vain(rack, cap, *faults);
  const bool strikes_staging = world().stages && faults != nullptr && world().one_in(2);
  if (strikes_staging) faults->begin();
  stage_if_asked(rack, cap);
  const auto drain = std::make_shared<api::Drain>();
  const auto done = give_order(
      [=](control::Coordinator& coordinator) { return drain_rack(coordinator, request, *drain); });
  look_on(drain, done);
  std::optional<SlowHosts> slow_hosts;
  if (world().one_in(2)) slow_hosts.emplace();
  if (faults != nullptr) {
    if (!strikes_staging) faults->begin();
    world().run_until([&] { return *done; }, world().between(2s, 15s));
    faults->end();
    // An order to pause may have been slower than the order to go on.
    world().run_until([&] { return *done; }, 10s);
    faults->resume_drains();
  } else if (world().one_in(2)) {
    pause_now_and_then(*drain, *done);
  }
  world().run_until([&] { return *done; }, kMaxRecovery);
  slow_hosts.reset();
  require(*done && drain->result() == proto::DrainRecord::DRAINED, "no progress: {}",
          drain->ShortDebugString());
  audit_resends(*drain, began, faults == nullptr);
  await_emulated_calm();
  for (Machine& machine : world().machines) machine.vault_capacity.reset();
}

void crowd_a_link_within(Duration latest) {
  world().after(world().between(0s, latest), nullptr, [] {
    machine_named("r1a").link_is_crowded_until = now() + world().between(5s, 40s);
    note("a stream stood still on a crowded link");
  });
}

// Pauses a drain, and perhaps cancels it, while nothing fails. Returns whether it emptied its rack.
bool steer_drain(const api::DrainRequest& request, bool is_slow, bool cancel) {
  const Time began = now();
  if (world().stages && is_slow && world().one_in(2)) crowd_a_link_within(1500ms);
  stage_if_asked(request.places(0), request.cap_bits_per_second());
  const auto drain = std::make_shared<api::Drain>();
  const auto done = give_order(
      [=](control::Coordinator& coordinator) { return drain_rack(coordinator, request, *drain); });
  world().run_until([&] { return !drain->id().empty(); }, kMaxRecovery);
  if (is_slow && world().one_in(3)) crowd_a_link_within(world().one_in(2) ? 100ms : 1000ms);
  if (!cancel || world().one_in(2)) pause_now_and_then(*drain, *done);
  if (cancel && !world().run_until([&] { return *done; }, world().between(50ms, 1500ms))) {
    steer(*drain, api::UpdateDrain::CANCEL);
    note("a drain with no fault was cancelled");
  }
  await(done, "a drain with no fault");
  const bool is_drained = drain->result() == proto::DrainRecord::DRAINED;
  require(is_drained || cancel, "no progress: {}", drain->ShortDebugString());
  audit_resends(*drain, began, /*undisturbed=*/true);
  for (const auto& [name, move] : the_store().all<proto::MoveRecord>("moves")) {
    require(move.abort_cause() != proto::MoveRecord::CANCELLED || move.has_stats() ||
                move.outcome() != proto::MoveRecord::ABORTED,
            "promise 5: a drain has ended while the pages of {} are on their way", move.guest());
  }
  return is_drained;
}

}  // namespace

void await_emulated_calm() {
  const Time deadline = now() + kMaxRecovery;
  for (std::string last_error; !(last_error = unfinished_business()).empty();
       world().run_for(500ms)) {
    require(now() < deadline, "no progress: {}", last_error);
  }
}

void run_workload(uint64_t seed, bool full_uplinks) {
  world().random.seed(seed);
  const bool crowded = world().one_in(3) || full_uplinks;  // so the cap holds the drain back
  // Under 6 Mbps the reserve is over a fifth of the cap.
  const uint64_t cap = ((full_uplinks ? 7 : 2) + world().below(crowded ? 4 : 40)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  build_cluster(cap);
  write_back_now_and_then();
  create_guests(crowded);
  world().run_for(world().between(0s, 3s));

  Faults faults(cap);
  const bool calm = world().one_in(8);
  if (world().one_in(5)) faults.wrong_store.take_backup();
  if (!calm && world().one_in(10)) faults.isolate_the_coordinator();
  drain("r1", world().one_in(2) ? "r2" : "", cap, calm ? nullptr : &faults);
  if (world().one_in(3)) drain("r2", "", cap, calm ? nullptr : &faults);
  require(!calm || !world().seen.contains("a move was aborted: FAULT"),
          "a move failed for nothing");
  require(!calm || !world().seen.contains("a base was missing or wrong"),
          "promise 5: pages were pulled again, with no fault");
  require(!calm || !world().seen.contains("pages were lost in flight"),
          "promise 5: pages were lost in flight, with no fault");
  if (faults.wrong_store.has_backup()) {
    faults.serve_wrong_store();
    await_emulated_calm();
  }
  if (world().one_in(4)) {
    faults.blackout();
    await_emulated_calm();
  }
}

void run_steering_workload(uint64_t seed) {
  world().random.seed(seed);
  const bool is_slow = world().one_in(2);
  const uint64_t cap = (is_slow ? 40 : 2 + world().below(6)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  build_cluster(cap);
  write_back_now_and_then();
  create_guests(/*large=*/true);
  for (Machine& machine : world().machines) {
    if (is_slow && machine.rack == "r1") machine.link_bytes_per_second = 20e6 / 8;
  }
  api::DrainRequest request;
  request.add_places("r1");
  request.set_cap_bits_per_second(cap);
  if (world().one_in(2)) request.set_max_pause_us(5'000'000);
  for (uint64_t cancels = world().below(4);; --cancels) {
    if (steer_drain(request, is_slow, /*cancel=*/cancels > 0)) break;
  }
  require(!world().seen.contains("a move was aborted: FAULT"), "a move failed for nothing");
  require(!world().seen.contains("a base was missing or wrong"),
          "promise 5: pages were pulled again, with no fault");
  require(!world().seen.contains("pages were lost in flight"),
          "promise 5: pages were lost in flight, with no fault");
  await_emulated_calm();
}

void run_throttle_workload(uint64_t seed) {
  world().random.seed(seed);
  const uint64_t cap = (2 + world().below(2)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  build_cluster(cap);
  cancel_a_throttled_move(cap);
  await_emulated_calm();
}

void run_stall_workload(uint64_t seed) {
  world().random.seed(seed);
  const bool is_slow = seed % 100 == 0;
  const uint64_t cap = is_slow ? control::kMinCap : (2 + world().below(20)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  build_cluster(cap);
  write_back_now_and_then();
  if (is_slow) return drain_slowly();
  create_guests(/*large=*/world().one_in(2));
  drain_under_lasting_faults(cap);
  await_emulated_calm();
  drain("r1", "", cap, nullptr);
}

void run_standstill_workload(uint64_t seed) {
  world().random.seed(seed);
  const uint64_t cap = (2 + world().below(20)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  build_cluster(cap);
  create_guests(/*large=*/false);
  if (world().damages_records)
    damage_records_now_and_then([until = now() + 20s] { return now() < until; });
  const auto strike = [](Machine& machine) {
    const bool hangs = world().one_in(3);
    spdlog::info("FAULT: {} {}", machine.name, hangs ? "hangs" : "loses the control hosts");
    machine.hung = hangs;
    if (!hangs) machine.lost_racks = {""};
    machine.out_until = now() + 45s;
    if (world().one_in(3))
      world().after(world().between(0s, 5s), nullptr, [&] { crash_guest_on(machine); });
    world().after(30s, nullptr, [&] {
      machine.hung = false;
      machine.lost_racks.clear();
    });
  };
  bool has_struck = false;
  world().on_handover = [&](const std::string& name) {
    const auto guest = the_store().all<proto::GuestRecord>("guests").at(name);
    if (!guest.has_move() || !world().one_in(2) || std::exchange(has_struck, true)) return;
    const uint64_t ends = 1 + world().below(3);
    world().after(world().between(0us, 5ms), nullptr, [=] {
      if ((ends & 1) != 0) strike(machine_named(guest.owner()));
      if ((ends & 2) != 0) strike(machine_named(guest.move().destination()));
    });
  };
  api::DrainRequest request;
  request.add_places("r1");
  request.set_cap_bits_per_second(cap);
  const auto drain = std::make_shared<api::Drain>();
  await(give_order([=](control::Coordinator& coordinator) {
          return drain_rack(coordinator, request, *drain);
        }),
        "a drain past a standstill");
  await_emulated_calm();
}

void run_dead_disk_workload(uint64_t seed) {
  world().random.seed(seed);
  const uint64_t cap = (2 + world().below(20)) * 1'000'000;
  audit_the_ledger();
  enforce_cap(cap);
  add_machine("r2d", "r2");  // so that two sound disks are left
  build_cluster(cap, /*most_hosts=*/3);
  create_guests(/*large=*/false);
  bool has_struck = false;
  world().on_load_in_pause = [&](Machine& destination) {
    if (std::exchange(has_struck, true)) return;
    spdlog::info("FAULT: the disk of {} fails for good", destination.name);
    destination.disk_fault = world().one_in(2) ? Machine::kHangs : Machine::kDead;
    destination.disk_damaged = true;
  };
  bool has_lost_power = false;
  world().on_resume_before_commit = [&](const std::string& name) {
    const auto guest = the_store().all<proto::GuestRecord>("guests").at(name);
    if (machine_named(guest.owner()).disk_fault == Machine::kSound) return;
    if (std::exchange(has_lost_power, true)) return;
    for (const std::string& mirror : guest.uncommitted().replicas()) {
      if (mirror == guest.owner()) continue;
      world().after(0s, nullptr, [cap, &machine = machine_named(mirror)] {
        spdlog::info("FAULT: power loss: {}", machine.name);
        cut_power(machine);
        world().after(100ms, nullptr, [cap, &machine] {
          restore_power(machine);
          start_daemon(machine, cap);
        });
      });
    }
  };
  api::DrainRequest request;
  request.add_places("r1");
  request.add_to("r2");
  request.set_cap_bits_per_second(cap);
  const auto drain = std::make_shared<api::Drain>();
  await(give_order([=](control::Coordinator& coordinator) {
          return drain_rack(coordinator, request, *drain);
        }),
        "a drain past a dead disk");
  require(drain->result() == proto::DrainRecord::DRAINED, "no progress: {}",
          drain->ShortDebugString());
  await_emulated_calm();
  for (const auto& [name, move] : the_store().all<proto::MoveRecord>("moves")) {
    if (move.reason().find("image") != std::string::npos) note("an image was given up");
  }
}

}  // namespace gangway::sim
