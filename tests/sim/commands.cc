#include "sim/commands.h"

#include "base/lists.h"
#include "control/requests/domain_api.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/maintenance.h"
#include "sim/rolls.h"
#include "sim/safe_audit.h"

namespace gangway::sim {
namespace {

using control::ClusterApi;
using control::DrainApi;

const auto& any_of(const auto& list) {
  return *std::next(list.begin(), world().below(list.size()));
}

// Most work is in one rack, so that administrators meet there.
std::string any_rack() { return world().one_in(5) ? "r2" : "r1"; }
std::string any_host() { return any_rack() + (world().one_in(4) ? "b" : "a"); }
std::string any_place() { return world().one_in(4) ? any_host() : any_rack(); }

Task<api::Drain> see_through(Terminal& terminal, api::DrainRequest request) {
  terminal.say("drain {}", request.ShortDebugString());
  request.set_request_id(random_id());
  api::Drain drain = co_await terminal.call(&DrainApi::start_drain, request);
  if (drain.started_by() != terminal.administrator()) note("a drain joined a colleague's");
  api::WatchDrain watch;
  watch.set_id(drain.id());
  watch.set_wait_ms(1000);
  while (drain.state() != proto::DrainRecord::FINISHED)
    drain = co_await terminal.call(&DrainApi::watch_drain, watch);
  co_return drain;
}

Task<> drain(Terminal& terminal) {
  api::DrainRequest request;
  request.add_places(any_place());
  if (const std::string more = any_place(); world().one_in(8) && more != request.places(0))
    request.add_places(more);
  const Time since = now();
  const api::Drain drain = co_await see_through(terminal, request);
  if (!drain.safe_to_switch_off()) co_return terminal.say("not safe: {}", drain.not_safe_because());
  note("a drain was safe");
  for (const std::string& place : drain.places()) check_is_safe(terminal, place);
  for (const std::string& place : request.places()) rely_on(terminal, place, Basis::kDrain, since);
}

Task<> cancel_a_drain(Terminal& terminal) {
  const api::Status now = co_await status(terminal);
  if (!now.open_drains().empty()) co_await cancel_drain(terminal, any_of(now.open_drains()));
}

Task<> set_cordon(Terminal& terminal, std::string place, bool is_cordoned, bool is_forced) {
  api::Cordon request;
  request.add_places(place);
  request.set_cordoned(is_cordoned);
  request.set_force(is_forced);
  terminal.say("cordon {}", request.ShortDebugString());
  co_await terminal.call(&ClusterApi::cordon, request);
}

Task<> cordon(Terminal& terminal) {
  return set_cordon(terminal, any_place(), /*is_cordoned=*/true, /*is_forced=*/false);
}

Task<> uncordon_a_place(Terminal& terminal) {
  return uncordon(terminal, any_place(), /*brings_back=*/world().one_in(3));
}

Task<> uncordon_by_force(Terminal& terminal) {
  const std::string place = any_place();
  const GivingUp overrules(GivingUp::kEverybody, {place});
  co_await set_cordon(terminal, place, /*is_cordoned=*/false, /*is_forced=*/true);
  note("an uncordon was forced");
}

// Few rolls would get far if everybody broke into them.
bool leaves_alone(const api::Roll& roll) { return has_client(roll) && !world().one_in(4); }

Task<> roll(Terminal& terminal) {
  std::vector<std::string> racks{any_rack()};
  if (world().one_in(4)) racks.emplace_back(racks[0] == "r1" ? "r2" : "r1");
  api::Roll wanted;
  *wanted.mutable_request() = draw_roll(racks);
  if (!leaves_alone(wanted)) co_await roll_racks(terminal, wanted.request());
}

// Goes on with an open roll, or else starts one.
Task<> repeat_a_roll(Terminal& terminal) {
  const api::RollList list = co_await list_rolls(terminal);
  for (const api::Roll& each : list.rolls()) {
    if (each.state() > api::Roll::STOPPED) continue;
    if (!leaves_alone(each)) co_await repeat_roll(terminal, each);
    co_return;
  }
  co_await roll(terminal);
}

Task<> cancel_a_roll(Terminal& terminal) {
  const api::RollList list = co_await list_rolls(terminal);
  if (list.rolls().empty()) co_return;
  const api::Roll& chosen = world().one_in(4) ? any_of(list.rolls()) : *list.rolls().rbegin();
  if (!leaves_alone(chosen))
    co_await cancel_roll(terminal, chosen, /*may_say_ended=*/world().one_in(2));
}

// Switches off a host that has no domain, and forgets it. It registers again later.
Task<> forget_a_host(Terminal& terminal) {
  Machine& machine = machine_named(any_host());
  if (!machine.powered || !libvirtd(machine).definitions.empty()) co_return;
  if (!spared_hosts().insert(machine.name).second) co_return;
  terminal.say("switches {} off, to forget it", machine.name);
  lose_power(machine);
  api::ForgetHost request;
  request.set_host(machine.name);
  request.set_has_left(true);
  Terminal patient(terminal.administrator());
  co_await sleep(world().between(0s, 5s));
  const auto error = co_await try_await(patient.order(&ClusterApi::forget_host, request));
  terminal.say("host forget {}: {}", machine.name, error ? error->what() : "done");
  if (!error) note("a host was forgotten");
  co_await sleep(world().between(0s, 5s));
  switch_on(machine);
  const auto is_back = [&](const api::HostStatus& host) {
    return host.name() == machine.name && host.live();
  };
  do co_await sleep(1s);
  while (std::ranges::none_of((co_await status(patient)).hosts(), is_back));
  spared_hosts().erase(machine.name);
}

Task<> settle(Terminal& terminal, api::Vm vm, std::string host) {
  api::SettleVm request;
  request.set_name(vm.name());
  request.set_host(host);
  const Domain& domain = domains().at(vm.uuid());
  if (domain.has_disk && !world().one_in(3)) (*request.mutable_disks())["vda"] = "/disk.img";
  terminal.say("vm settle {}", request.ShortDebugString());
  const GivingUp needs_it(terminal.administrator(), {host, machine_named(host).rack});
  Terminal patient(terminal.administrator());
  co_await patient.call(&control::DomainApi::settle, request);
  note("a domain was settled");
}

Task<api::VmList> list_vms(Terminal& terminal) {
  return terminal.ask<api::VmList>([](control::Coordinator& coordinator) -> Task<api::VmList> {
    co_await coordinator.informed_reconciler();
    co_return control::GuestApi(coordinator).list_vms();
  });
}

Task<> follow_advice(Terminal& terminal) {
  const api::VmList list = co_await list_vms(terminal);
  for (const api::Vm& vm : list.vms()) {
    if (const std::string host = host_advised_for(vm); !host.empty())
      co_await settle(terminal, vm, host);
  }
}

// Whether the host is a good choice is for the command to find out.
Task<> settle_anywhere(Terminal& terminal) {
  const api::VmList list = co_await list_vms(terminal);
  for (const api::Vm& vm : list.vms()) {
    if (host_advised_for(vm).empty()) continue;
    std::string host = any_host();
    if (const Names closed = closed_places(); !closed.empty() && !world().one_in(4)) {
      const std::string& place = any_of(closed);
      host = place.ends_with('a') || place.ends_with('b') ? place : place + 'a';
      note("a settle named a place that was called safe");
    }
    co_await settle(terminal, vm, host);
  }
}

Task<> start_domains(Terminal&) {
  for (auto& [uuid, domain] : domains()) try_to_start(uuid, domain);
  co_return;
}

constexpr std::array<Command, 12> kCommands{{
    {drain, 6, true},
    {cancel_a_drain, 1},
    {cordon, 1},
    {uncordon_a_place, 10},
    {uncordon_by_force, 1},
    {roll, 3, true},
    {repeat_a_roll, 8, true},
    {cancel_a_roll, 3},
    {forget_a_host, 1, true},
    {follow_advice, 1, true},
    {settle_anywhere, 4, true},
    {start_domains, 1},
}};

}  // namespace

std::span<const Command> all_commands() { return kCommands; }

Task<> try_a_closed_place(Terminal& terminal) {
  const Names closed = closed_places();
  const Domain& domain = any_of(domains()).second;
  if (closed.empty() || !domain.qemu->is_the_guest()) co_return;
  api::DrainRequest request;
  request.add_guests(domain.name);
  request.add_to(any_of(closed));
  request.set_request_id(random_id());
  if (co_await try_await(terminal.call(&DrainApi::start_drain, request)))
    co_return note("a move into a place that was called safe was refused");
  terminal.say("is let move {} to {}", domain.name, request.to(0));
}

Task<> uncordon(Terminal& terminal, std::string place, bool brings_back) {
  const GivingUp is_done(terminal.administrator(), {place});
  if (!brings_back)
    co_return co_await set_cordon(terminal, place, /*is_cordoned=*/false, /*is_forced=*/false);
  api::DrainRequest request;
  request.add_return_to(place);
  if ((co_await see_through(terminal, request)).moves().committed() > 0) note("a guest returned");
}

void settle_as_advised() {
  const auto job = []() -> Task<> {
    Terminal terminal("ann");
    if (const auto error = co_await try_await(follow_advice(terminal)))
      terminal.say("fails: {}", error->what());
  };
  finish_at_desk(job, "settling a domain");
}

Task<api::Status> status(Terminal& terminal) {
  return terminal.ask<api::Status>([](control::Coordinator& coordinator) -> Task<api::Status> {
    co_return co_await ClusterApi(coordinator).confirmed_status();
  });
}

Task<> cancel_drain(Terminal& terminal, std::string id) {
  api::UpdateDrain request;
  request.set_id(id);
  request.set_action(api::UpdateDrain::CANCEL);
  terminal.say("drains cancel {}", id);
  co_await terminal.call(&DrainApi::update_drain, request);
  note("a drain was cancelled");
}

}  // namespace gangway::sim
