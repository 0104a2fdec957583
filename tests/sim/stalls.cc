#include "sim/stalls.h"

#include <spdlog/spdlog.h>

#include "base/lists.h"
#include "ledger/rules/guests.h"
#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

using proto::DrainRecord;
using proto::GuestRecord;

// As docs/drains.md gives them.
constexpr Duration kReportWithin = 10s;
constexpr Duration kLimit = 2min;
constexpr Duration kClosing = 100s;
constexpr Duration kSlack = 3s;  // for this audit's own polling, and a write to the store

// Judges the progress of one drain by the store and the disks, and holds the drain to the rule.
class Progress {
 public:
  void check(const api::Drain& drain) {
    observe();
    const Time active = std::max(changed_at_, world().vault_written_at);
    require(now() < active + kReportWithin || !drain.waiting_for().empty() ||
                drain.state() == DrainRecord::FINISHED,
            "a drain has made no progress for {}, and does not say why",
            format_duration(now() - active));
    if (drain.stalled_on().empty()) {
      require(drain.state() > DrainRecord::PAUSED || now() < active + kLimit + kSlack,
              "a drain has not given up, {} after anything happened",
              format_duration(now() - active));
      // The attempts that were open when the time ran out may finish.
      if (wasted_ < kLimit + kSlack) last_retries_ = retries_;
      require(drain.state() > DrainRecord::PAUSED || wasted_ < kLimit + kSlack ||
                  (moved_at_ + kSlack > now() && std::ranges::includes(last_retries_, retries_)),
              "a drain keeps trying, and gets nowhere");
      return;
    }
    if (!gave_up_at_) {
      gave_up_at_ = now();
      require(now() + kSlack >= advanced_at_ + kLimit, "a drain gave up {} after its last progress",
              format_duration(now() - advanced_at_));
      note("a drain stalled, and gave up");
    }
    require(now() < *gave_up_at_ + kClosing, "a drain has given up, but does not end");
  }

 private:
  void observe() {
    std::string records;
    bool is_moving = false;  // in one of a guest's first two attempts
    std::map<std::string, int> failures;
    for (const auto& [name, move] : the_store().all<proto::MoveRecord>("moves"))
      failures[move.guest()] += move.outcome() == proto::MoveRecord::ABORTED &&
                                move.abort_cause() != proto::MoveRecord::CANCELLED;
    retries_.clear();
    for (const auto& [name, guest] : the_store().all<GuestRecord>("guests")) {
      records += guest.SerializeAsString();
      size_t left = machine_named(guest.owner()).rack == "r1";
      for (const auto& host : ledger::hosts_named_by(guest))
        left += machine_named(host).rack == "r1";
      // In a sum, a guest that comes back would hide one that leaves between the same two looks.
      if (left < std::exchange(left_[name], left)) advanced_at_ = now();
      observe_check(guest);
      if (!guest.has_move()) continue;
      is_moving |= failures[name] < 2;
      if (failures[name] >= 2) retries_.insert(guest.move().id());
    }
    if (std::exchange(records_, records) != records) changed_at_ = now();
    if (is_moving || !retries_.empty()) moved_at_ = now();
    if (!is_moving) wasted_ += now() - observed_at_;
    if (advanced_at_ == now() ||
        world().vault_written_at > std::max(moved_at_ + 5s, observed_at_)) {
      wasted_ = {};
    }
    observed_at_ = now();
  }

  // A check that hangs must be given up well before its drain is.
  void observe_check(const GuestRecord& guest) {
    const proto::MoveRecord& move = guest.uncommitted().move();
    if (!guest.has_uncommitted() || move.source_check() != proto::MoveRecord::NO_CHECK) return;
    const Time since = checks_.try_emplace(move.id(), now()).first->second;
    require(!machine_named(move.source()).hung || now() < since + kLimit - 10s,
            "a drain is about to give up for the check of {}", move.guest());
  }

  std::map<uint64_t, Time> checks_;  // when each was first seen to be awaited
  std::string records_;
  std::map<std::string, size_t> left_;  // for each guest, of what needs the drained rack
  Time observed_at_ = now();
  Time changed_at_ = now();
  Time advanced_at_ = now();
  Time moved_at_ = now();
  Duration wasted_{};  // without any move but retries
  std::set<uint64_t> retries_;
  std::set<uint64_t> last_retries_;
  std::optional<Time> gave_up_at_;
};

void carry_out(Order order) {
  const auto done = give_order(std::move(order));
  require(world().run_until([&] { return *done; }, 1min), "no progress: an order got no answer");
}

// Shows the drain to `check` four times a second, until it has finished.
api::Drain see_through(api::DrainRequest request,
                       const std::function<void(const api::Drain&)>& check) {
  const auto drain = std::make_shared<api::Drain>();
  carry_out([=](control::Coordinator& coordinator) -> Task<> {
    *drain = co_await control::DrainApi(coordinator).start_drain(request, "sim");
  });
  for (const Time deadline = now() + 30min; drain->state() != DrainRecord::FINISHED;) {
    require(now() < deadline, "a drain does not end: {}", drain->ShortDebugString());
    world().run_for(250ms);
    carry_out([=](control::Coordinator& coordinator) -> Task<> {
      api::WatchDrain watch;
      watch.set_id(drain->id());
      *drain = co_await control::DrainApi(coordinator).watch_drain(watch);
    });
    check(*drain);
  }
  if (drain->safe_to_switch_off()) audit_drained(*drain);
  return *drain;
}

api::DrainRequest request_for(const std::string& place, const std::string& to, uint64_t cap) {
  api::DrainRequest request;
  request.add_places(place);
  if (!to.empty()) request.add_to(to);
  request.set_cap_bits_per_second(cap);
  return request;
}

// Returns what undoes it.
std::function<void()> strike_lastingly(Machine& target, uint64_t kind, uint64_t cap) {
  const auto say = [&](std::string_view what) {
    spdlog::info("FAULT: {}: {}, until the drain ends", what, target.name);
    note(fmt::format("lasting fault: {}", what));
  };
  target.out_until = Time::max() - 1s;
  switch (kind) {
    case 0:
      say("kill");
      kill_daemon(target);
      return [&target, cap] { start_daemon(target, cap); };
    case 1:
      say("partition");
      target.side = 1;
      return [&] { target.side = 0; };
    case 2:
      say("full disk");
      target.disk_full = true;
      return [&] { target.disk_full = false; };
    case 3:
      say("power loss");
      cut_power(target);
      return [&target, cap] {
        restore_power(target);
        start_daemon(target, cap);
      };
    case 4:
      say("threads that hang");
      target.hung = true;
      return [&] { target.hung = false; };
    default:
      say("guests that cannot be loaded");
      target.refuses_guests = true;
      return [&] { target.refuses_guests = false; };
  }
}

}  // namespace

api::Drain drain_under_the_rule(uint64_t cap) {
  Progress progress;
  return see_through(request_for("r1", "r2", cap),
                     [&](const api::Drain& drain) { progress.check(drain); });
}

api::Drain drain_replicas_of(const std::string& host, uint64_t cap) {
  return see_through(request_for(host, "", cap), [](const api::Drain&) {});
}

void drain_under_lasting_faults(uint64_t cap) {
  const std::string rack = world().one_in(2) ? "r1" : "r2";
  const uint64_t kind = world().below(6);
  const bool whole_rack = world().one_in(2);
  std::vector<Machine*> targets;
  for (Machine& machine : world().machines) {
    if (machine.rack == rack && (whole_rack || world().one_in(2))) targets.push_back(&machine);
  }
  std::vector<std::function<void()>> undoing;
  const auto strike = [&] {
    if (!undoing.empty()) return;
    for (Machine* target : targets) undoing.push_back(strike_lastingly(*target, kind, cap));
  };
  const World::Alarm alarm = world().after(world().between(0s, 2s), nullptr, strike);
  if (world().one_in(2)) {
    world().on_resume_before_commit = [&](const std::string&) {
      world().after(0s, nullptr, strike);
    };
  }

  drain_under_the_rule(cap);
  world().cancel(alarm);
  world().on_resume_before_commit = [](const std::string&) {};
  for (const auto& undo : undoing) undo();
  for (Machine* target : targets) target->out_until = now() + 10s;
  spdlog::info("the lasting faults are over");
}

void drain_slowly() {
  Tenant& tenant = tenants()["giant"];
  tenant.pages = 9000;
  tenant.is_incompressible = true;
  tenant.between_writes = 10s;
  api::CreateVms request;
  request.add_vms()->set_rack("r1");
  proto::GuestDefinition& definition = *request.mutable_vms(0)->mutable_definition();
  definition.set_name("giant");
  definition.set_memory_bytes(tenant.pages * kPageSize);
  definition.mutable_emulated();
  carry_out([request](control::Coordinator& coordinator) -> Task<> {
    co_await control::GuestApi(coordinator).create_vms(request, "sim");
  });
  const auto empty_slowly = [](const std::string& place, const std::string& to) {
    api::DrainRequest request = request_for(place, to, control::kMinCap);
    request.set_max_pause_us(5'000'000);
    const api::Drain drain = see_through(request, [](const api::Drain&) {});
    require(drain.safe_to_switch_off(), "a slow drain was ended: {}", drain.ShortDebugString());
    require(drain.elapsed_seconds() > to_seconds(kLimit + kSlack), "a slow drain was too fast");
  };
  // The source's check takes minutes too, and must not be skipped.
  Machine& source = machine_named(the_store().all<GuestRecord>("guests").at("giant").owner());
  world().on_resume_before_commit = [&](const std::string&) { source.computing_takes = 10s; };
  empty_slowly("r1", "r2");
  world().on_resume_before_commit = [](const std::string&) {};
  source.computing_takes = {};

  // With the rest of its rack cordoned, the mirror's replica has to cross the core.
  const GuestRecord guest = the_store().all<GuestRecord>("guests").at("giant");
  api::Cordon cordon;
  cordon.set_cordoned(true);
  std::string mirror;
  for (const Machine& machine : world().machines) {
    if (machine.rack != "r2" || machine.name == guest.owner()) continue;
    cordon.add_places(machine.name);
    if (has(guest.image().hosts(), machine.name)) mirror = machine.name;
  }
  carry_out([cordon](control::Coordinator& coordinator) -> Task<> {
    co_await control::ClusterApi(coordinator).cordon(cordon, "sim");
  });
  empty_slowly(mirror, "");
  note("a slow drain outlasted the limit");
}

}  // namespace gangway::sim
