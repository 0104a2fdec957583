#include "sim/answers.h"

#include "control/coordinator/reconciler.h"
#include "sim/cluster.h"
#include "sim/domain_audit.h"
#include "sim/fakes/guests.h"
#include "sim/fakes/libvirt.h"
#include "sim/fakes/store.h"

namespace gangway::sim {
namespace {

using control::Names;

// As docs/recovery.md gives them. A host tells of a standstill after 3 s. If it falls silent just
// before that, its rack may need 10 s more to be given up on, or to elect another leader.
constexpr Duration kTrueWithin = 15s;
constexpr Duration kRunsWithin = 15s;
constexpr Duration kLookEvery = 250ms;

// One guest, as the world has it.
struct Fact {
  std::string key;      // an emulated guest's name, or a domain's UUID
  Names runs_on;        // an untraceable domain may have two
  bool is_due = false;  // it has run, and its user has neither stopped nor suspended it
  bool is_paused = false;
  bool is_throttled = false;
};

std::vector<Fact> find_facts() {
  std::vector<Fact> facts;
  for (const auto& [name, tenant] : tenants()) {
    Fact& fact = facts.emplace_back(name);
    if (tenant.is_running()) fact.runs_on = {tenant.machine().name};
    fact.is_due = tenant.runner != nullptr;
    fact.is_paused = tenant.is_paused();
    fact.is_throttled = tenant.is_throttled();
  }
  for (const auto& [uuid, domain] : domains()) {
    Fact& fact = facts.emplace_back(uuid);
    // Its move may have left it shut off at the other end, while this copy waits for its daemon.
    const bool may_be_spare = domain.qemu->hold && !record_of_domain(uuid);
    fact.is_due = domain.wish == Domain::Wish::kRunning &&
                  ((domain.qemu->alive && !may_be_spare) || !domain.may_be_off);
    for (const Qemu& qemu : qemus()) {
      if (qemu.uuid != uuid || !qemu.alive) continue;
      if (qemu.running) fact.runs_on.insert(qemu.machine->name);
      fact.is_paused = fact.is_due;
    }
    fact.is_paused &= fact.runs_on.empty();
  }
  return facts;
}

// Each of these counts for how long something has been so without a break.
using Clocks = std::map<std::string, Duration>;
Duration count(Clocks& clocks, const std::string& key, bool is_so, Duration step) {
  return clocks[key] = is_so ? clocks[key] + step : 0s;
}

// ---- What is listed

std::string what_is_untrue(const Fact& fact, const api::VmList& list, const Names& silent,
                           const Names& unlisted) {
  // A new coordinator knows no domains of a host whose libvirtd is down, and says so.
  const auto domain = domains().find(fact.key);
  bool has_reason =
      domain != domains().end() && unlisted.contains(domain->second.qemu->machine->name);
  bool is_listed = false;
  for (const api::Vm& vm : list.vms()) {
    has_reason |= vm.state() == "unreadable";  // which domain that is, nobody can tell
    if ((vm.uuid().empty() ? vm.name() : vm.uuid()) != fact.key) continue;
    is_listed = true;
    const bool runs = fact.runs_on.contains(vm.host());
    if (vm.state() == "running" && !runs && !silent.contains(vm.host()))
      return fmt::format("is listed as running on {}, which is live", vm.host());
    if ((vm.state() == "paused" || vm.state() == "suspended") && runs)
      return fmt::format("runs, but is listed as {}", vm.state());
    has_reason |= vm.state() != "suspended" && !(vm.last_error().empty() && vm.note().empty());
  }
  if (!is_listed && !has_reason && !fact.runs_on.empty())
    return "runs, but is not listed, and its host is not called silent";
  return fact.is_due && fact.runs_on.empty() && !has_reason ? "is down with no reason shown" : "";
}

auto& untrue_for = *new Clocks;
auto& last_untruth = *new std::map<std::string, std::string>;
Time answered_at;

// Time in which nobody answers is not counted, since no client is misled then.
Task<> judge_lists(control::Coordinator& coordinator) {
  // To confirm a list is to refresh the cache, which might hide its bugs. So that is done only if
  // the list may be wrong.
  api::VmList list = control::GuestApi(coordinator).list_vms();
  Names silent;
  Names unlisted;  // the hosts of which `vm list` warns
  const auto is_true = [&](const Fact& fact) { return what_is_untrue(fact, list, {}, {}).empty(); };
  if (!std::ranges::all_of(find_facts(), is_true)) {
    const api::Status status = co_await control::ClusterApi(coordinator).confirmed_status();
    for (const api::HostStatus& host : status.hosts()) {
      if (!host.live()) silent.insert(host.name());
    }
    const auto reconciler = co_await coordinator.informed_reconciler();
    list = control::GuestApi(coordinator).list_vms();
    unlisted = reconciler->cluster.inventory.silent_hosts();
    if (serving_store() != &the_store()) co_return;
  }
  for (const api::Vm& vm : list.vms()) {
    if (vm.state() == "paused" || vm.state() == "suspended" || vm.state() == "unknown")
      note("a guest was listed as " + vm.state());
  }
  const Duration step = std::min<Duration>(now() - std::exchange(answered_at, now()), 1s);
  for (const Fact& fact : find_facts()) {
    const std::string untrue = what_is_untrue(fact, list, silent, unlisted);
    // A guest that others keep moving makes each answer untrue afresh.
    const bool lasts = std::exchange(last_untruth[fact.key], untrue) == untrue && !untrue.empty();
    require(count(untrue_for, fact.key, lasts, step) <= kTrueWithin,
            "an untrue answer: for {}, {} {}", format_duration(kTrueWithin), fact.key, untrue);
  }
}

// ---- Pauses and throttles

// What is never undone does not count, nor does any trouble with a vault's disk: no pause may wait
// for those.
bool is_any_fault_in_force() {
  const auto is_struck = [](const Machine& machine) {
    if (!machine.powered) return machine.out_until != Time::max();
    return machine.daemon == nullptr || machine.daemon->stopped || machine.side != 0 ||
           machine.mute || machine.hung || libvirtd(machine).outages > 0 ||
           (!machine.rack.empty() && !machine.lost_racks.empty());
  };
  return world().hiccup_odds != 0 || serving_store() != &the_store() || !the_store().has_majority ||
         !the_store().damaged.empty() || std::ranges::any_of(world().machines, is_struck);
}

auto& paused_for = *new Clocks;
auto& throttled_for = *new Clocks;

// A move that is open may throttle its guest. The workloads see to it that each move ends.
void judge_pauses() {
  const bool is_calm = !is_any_fault_in_force();
  for (const Fact& fact : find_facts()) {
    require(count(paused_for, fact.key, is_calm && fact.is_paused, kLookEvery) <= kRunsWithin,
            "a needless standstill: {} has been paused for {} with no fault", fact.key,
            format_duration(kRunsWithin));
    const bool is_throttled = is_calm && fact.is_throttled &&
                              !the_store().all<proto::GuestRecord>("guests")[fact.key].has_move();
    require(count(throttled_for, fact.key, is_throttled, kLookEvery) <= kRunsWithin,
            "a needless standstill: {} has been throttled for {} with no fault and no move",
            fact.key, format_duration(kRunsWithin));
  }
}

}  // namespace

void audit_the_answers() {
  judge_pauses();
  ask_the_coordinator(judge_lists);
  world().after(kLookEvery, nullptr, audit_the_answers);
}

}  // namespace gangway::sim
