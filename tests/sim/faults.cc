#include "sim/faults.h"

#include <spdlog/spdlog.h>

#include "sim/cluster.h"
#include "sim/fakes/disk.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

enum Kind {
  kKill,
  kStop,
  kPowerLoss,
  kPartition,
  kOneWay,
  kDiskFull,
  kSmallDisk,
  kCorrupt,
  kNoStore,
  kDiskFails,
  kGuestCrash,
  kBitFlip,
  kPauseDrain,
  kKinds
};

Duration draw_length() { return world().between(10ms, world().one_in(2) ? 1s : 8s); }

Machine& any_machine() { return world().machines[world().below(world().machines.size())]; }

// Whether its rack can keep two copies without it.
bool has_spare_host(const Machine& machine) {
  return std::ranges::count(world().machines, machine.rack, &Machine::rack) > 2;
}

void update_drains(api::UpdateDrain::Action action) {
  give_order([action](control::Coordinator& coordinator) -> Task<> {
    const api::DrainList list = control::DrainApi(coordinator).list_drains();
    for (const api::Drain& drain : list.drains()) {
      if (drain.state() > proto::DrainRecord::PAUSED) continue;
      api::UpdateDrain request;
      request.set_id(drain.id());
      request.set_action(action);
      co_await control::DrainApi(coordinator).update_drain(request, "sim");
    }
  });
}

}  // namespace

void Faults::begin() {
  striking_ = true;
  for (uint64_t count = 1 + world().below(6); count > 0; --count) {
    kinds_.push_back(world().below(kKinds));
  }
  world().hiccup_odds = std::array{0, 30, 300, 3000}[world().below(4)];
  for (const Machine& machine : world().machines) remember_disk(machine);
  world().after(world().between(0s, 1s), nullptr, [this] { strike_now_and_then(); });
  watch_handovers();
}

void Faults::end() {
  striking_ = false;
  world().hiccup_odds = 0;
  world().run_until([&] { return in_force_ == 0; }, 1h);
  spdlog::info("the faults are over");
}

void Faults::strike_now_and_then() {
  if (!striking_) return;
  Machine* coordinator = coordinator_machine();
  strike(coordinator != nullptr && world().one_in(8) ? *coordinator : any_machine());
  world().after(world().between(0s, 3s), nullptr, [this] { strike_now_and_then(); });
}

// A handover takes milliseconds, which chance alone would seldom hit.
void Faults::watch_handovers() {
  world().on_handover = [this](const std::string& guest) {
    if (!striking_ || !world().one_in(4)) return;
    const auto record = the_store().all<proto::GuestRecord>("guests").at(guest);
    const std::string host = world().one_in(2) ? record.owner() : record.move().destination();
    if (host.empty()) return;
    world().after(world().between(0us, 5ms), nullptr, [this, host] {
      if (striking_) strike(machine_named(host));
    });
  };
  world().on_load_in_pause = [this](Machine& destination) {
    if (striking_ && world().one_in(12)) fill_disk_before_commit(destination);
  };
  world().on_resume_before_commit = [this](const std::string& guest) {
    if (!striking_ || !world().one_in(4)) return;
    const auto record = the_store().all<proto::GuestRecord>("guests").at(guest);
    world().after(world().between(0us, 2ms), nullptr, [this, record] {
      if (striking_) strike_before_commit(record);
    });
  };
}

// The image's last frames then stay in the daemon's memory. The daemon may die with them, and the
// disk may stay full for good if the rack has two others.
void Faults::fill_disk_before_commit(Machine& destination) {
  if (has_spare_host(destination) && world().one_in(2) && !std::exchange(disk_damaged_, true)) {
    spdlog::info("FAULT: the disk of {} is full for good", destination.name);
    note("fault: disk full for good");
    destination.disk_full = destination.disk_stays_full = true;
    destination.out_until = Time::max() - 1s;
  } else {
    strike(destination, kDiskFull);
  }
  if (world().one_in(2)) return;
  world().after(world().between(2ms, 100ms), nullptr, [this, &destination] {
    if (striking_) strike(destination, kKill);
  });
}

// Strikes any set of the source, the destination, the mirror and the store, at one instant.
void Faults::strike_before_commit(const proto::GuestRecord& guest) {
  std::set<std::string> hosts{guest.owner(), guest.uncommitted().move().source()};
  hosts.insert(guest.uncommitted().replicas().begin(), guest.uncommitted().replicas().end());
  const uint64_t style = world().below(4);
  for (const std::string& host : hosts) {
    if (world().one_in(2)) continue;
    const int kind = style == 0   ? kKill
                     : style == 1 ? static_cast<int>(world().below(kCorrupt + 1))
                                  : kPowerLoss;
    strike(machine_named(host), world().one_in(8) ? kDiskFails : kind);
  }
  if (world().one_in(3)) strike(any_machine(), kNoStore);
}

void Faults::undo_after(Duration length, std::function<void()> undo) {
  ++in_force_;
  world().after(length, nullptr, [this, undo = std::move(undo)] {
    undo();
    --in_force_;
  });
}

void Faults::strike(Machine& target) {
  // It counts as the one damaged disk, since a host that has lost its mark cannot tell.
  if (wrong_store.has_backup() && world().one_in(2) && !std::exchange(disk_damaged_, true)) {
    return undo_after(wrong_store.serve_for(draw_length()), [] {});
  }
  strike(target, kinds_[world().below(kinds_.size())]);
}

void Faults::strike(Machine& target, int kind) {
  const Duration length = draw_length();
  if (kind <= kCorrupt) target.out_until = std::max(target.out_until, now() + length);
  const auto say = [&](std::string_view what) {
    spdlog::info("FAULT: {}: {}, for {}", what, target.name, format_duration(length));
    note(fmt::format("fault: {}", what));
  };
  switch (kind) {
    case kKill:
      say("kill");
      kill_daemon(target);
      return undo_after(length, [&] { start_daemon(target, default_cap_); });
    case kStop:
      if (target.daemon == nullptr) return;
      say("stop");
      target.daemon->stopped = true;
      return undo_after(length, [process = target.daemon] { world().resume(*process); });
    case kPowerLoss:
      say("power loss");
      return lose_power(target, length);
    case kPartition:
      say("partition");
      return cut_off(target, length);
    case kOneWay:
      say("one-way partition");
      target.mute = true;
      return undo_after(length, [&] { target.mute = false; });
    case kDiskFull:
      say("full disk");
      target.disk_full = true;
      return undo_after(length, [&] { target.disk_full = target.disk_stays_full; });
    case kSmallDisk:
      if (target.rack.empty() || !has_spare_host(target) || std::exchange(disk_damaged_, true)) {
        return;
      }
      say("disk that has little room left");
      target.vault_capacity = used_bytes(target) + world().below(200 * kKiB);
      return;
    case kCorrupt:
      if (target.rack.empty() || std::exchange(disk_damaged_, true)) return;
      say("corruption");
      return flip_stored_bits(target, 5);
    case kDiskFails:
      return fail_disk(target, length);
    case kNoStore:
      say("store without a majority");
      the_store().has_majority = false;
      the_store().compacted = the_store().revision;
      return undo_after(length, [] { the_store().has_majority = true; });
    case kGuestCrash:
      say("crash of some guest");
      return crash_a_guest();
    case kBitFlip:
      say("flip in some guest");
      return flip_a_bit_in_an_arriving_guest();
    default:
      say("pause of the drain");
      update_drains(api::UpdateDrain::PAUSE);
      return undo_after(length, [this] { resume_drains(); });
  }
}

void Faults::lose_power(Machine& target, Duration length) {
  cut_power(target);
  if (has_spare_host(target) && world().one_in(4) && !std::exchange(disk_damaged_, true)) {
    spdlog::info("FAULT: it never comes back");
    note("fault: machine gone for good");
    target.out_until = Time::max();
    return;
  }
  if (!target.rack.empty() && world().one_in(2) && !std::exchange(disk_damaged_, true)) {
    const bool empty = world().one_in(2);
    spdlog::info("FAULT: its disk comes back {}", empty ? "empty" : "old");
    note(empty ? "fault: empty disk" : "fault: old disk");
    empty ? wipe_disk(target) : put_back_old_disk(target);
  }
  undo_after(length, [&] {
    restore_power(target);
    start_daemon(target, default_cap_);
  });
}

// The daemon lives on. It counts as the one damaged disk.
void Faults::fail_disk(Machine& target, Duration length) {
  if (target.rack.empty() || std::exchange(disk_damaged_, true)) return;
  target.disk_fault = static_cast<Machine::DiskFault>(1 + world().below(Machine::kHangs));
  target.disk_damaged = true;
  const char* how =
      std::array{"fails its syncs", "is read-only", "is dead", "hangs"}[target.disk_fault - 1];
  note(fmt::format("fault: disk that {}", how));
  if (has_spare_host(target) && world().one_in(2)) {
    spdlog::info("FAULT: the disk of {} {}, for good", target.name, how);
    target.out_until = Time::max() - 1s;
    return;
  }
  length *= 4;  // longer than a daemon's patience
  spdlog::info("FAULT: the disk of {} {}, for {}", target.name, how, format_duration(length));
  target.out_until = std::max(target.out_until, now() + length + 10s);
  undo_after(length, [&] { target.disk_fault = Machine::kSound; });
}

void Faults::cut_off(Machine& target, Duration length) {
  const int side = 1 + world().below(1'000'000);
  const bool whole_rack = !target.rack.empty() && world().one_in(3);
  if (whole_rack) spdlog::info("FAULT: with its whole rack");
  for (Machine& machine : world().machines) {
    if (&machine != &target && !(whole_rack && machine.rack == target.rack)) continue;
    machine.side = side;
    machine.out_until = std::max(machine.out_until, now() + length);
    undo_after(length,
               [&machine, side] { machine.side = machine.side == side ? 0 : machine.side; });
  }
}

void Faults::isolate_the_coordinator() {
  Machine& machine = *coordinator_machine();
  machine.lost_racks = {"r1"};
  if (world().one_in(2)) machine.lost_racks = {"r1", "r2", "r3"};
  spdlog::info("FAULT: {} loses its way to {} for good", machine.name,
               fmt::join(machine.lost_racks, " "));
  note("fault: a coordinator without racks");
}

void Faults::resume_drains() { update_drains(api::UpdateDrain::RESUME); }

void Faults::serve_wrong_store() {
  Machine& host = any_machine();
  const bool wipe = !host.rack.empty() && host.powered && world().one_in(2);
  wrong_store.serve_and_audit(default_cap_, wipe ? &host : nullptr);
}

void Faults::blackout() {
  spdlog::info("FAULT: every machine loses power");
  note("fault: blackout");
  for (Machine& machine : world().machines) {
    cut_power(machine);
    undo_after(world().between(1s, 5s), [&] {
      restore_power(machine);
      start_daemon(machine, default_cap_);
    });
  }
  Machine& wiped = any_machine();
  spdlog::info("FAULT: the disk of {} comes back empty", wiped.name);
  wipe_disk(wiped);
  end();
}

}  // namespace gangway::sim
