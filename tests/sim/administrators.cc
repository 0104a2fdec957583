#include "sim/administrators.h"

#include "sim/commands.h"
#include "sim/domain_audit.h"
#include "sim/domain_faults.h"
#include "sim/domains.h"
#include "sim/fakes/store.h"
#include "sim/maintenance.h"
#include "sim/rolls.h"
#include "sim/safe_audit.h"
#include "sim/unreadable.h"

namespace gangway::sim {
namespace {

constexpr Duration kShift = 40s;
constexpr Duration kMaxRecovery = 180s;
constexpr std::array kRacks{"r1", "r2", "r3"};

// What one seed's administrators are like.
struct Habits {
  std::vector<std::string> names{"ann", "bob"};
  std::vector<const Command*> commands;  // each as often as its weight
  Duration pace{};                       // the longest time between one's commands
  uint64_t odds_of_loss = 0;
  std::map<std::string, uint64_t> odds_of_failure;  // by administrator
  Time shift_ends;
};
auto& habits = *new Habits;
int commands_running = 0;

void build_cluster() {
  add_libvirt_hosts(/*in_each_rack=*/2);
  for (uint64_t number = 0, count = 2 + world().below(2); number < count; ++number) {
    const std::string uuid = fmt::format("00000000-0000-0000-0000-{:012}", number);
    Domain& domain = domains()[uuid];
    domain.name = fmt::format("d{}", number);
    domain.has_disk = world().one_in(2);
    domain.definition.autostart = !world().one_in(4);
    Machine& machine = machine_named(std::array{"r1a", "r1b", "r2a"}[number]);
    libvirtd(machine).define(uuid, domain.definition);
    run_domain(boot_domain(machine, uuid));
  }
  start_domain_cluster();
}

// Each seed leaves some commands out, so that the others meet more often.
void draw_habits() {
  if (world().one_in(2)) habits.names.emplace_back("eve");
  while (habits.commands.empty()) {
    for (const Command& command : all_commands()) {
      const uint64_t times = std::array{0, 0, 1, 1, 3}[world().below(5)] * command.weight;
      habits.commands.insert(habits.commands.end(), times, &command);
    }
  }
  habits.pace = std::array{1s, 3s, 6s}[world().below(3)];
  habits.odds_of_loss = std::array{0, 10, 50}[world().below(3)];
  habits.shift_ends = now() + kShift;
  for (const std::string& name : habits.names)
    habits.odds_of_failure[name] = std::array{0, 1, 2, 4}[world().below(4)];
}

Task<> give(const Command& command, std::string name) {
  Terminal terminal(std::move(name));
  terminal.odds_of_loss = habits.odds_of_loss;
  terminal.odds_of_failure = habits.odds_of_failure.at(terminal.administrator());
  terminal.interrupted_at = habits.shift_ends;
  if (world().one_in(5)) {
    const Duration patience = world().between(0s, world().one_in(3) ? 10ms : 5s);
    terminal.interrupted_at = std::min(habits.shift_ends, now() + patience);
  }
  ++commands_running;
  if (const auto error = co_await try_await(command.run(terminal)))
    terminal.say("fails: {}", error->what());
  --commands_running;
}

Task<> work(std::string name) {
  for (;;) {
    co_await sleep(world().between(0s, world().one_in(4) ? 20ms : habits.pace));
    if (now() >= habits.shift_ends) co_return;
    const Command& command = *habits.commands[world().below(habits.commands.size())];
    if (command.takes_long) {
      spawn("a command", give(command, name));
    } else {
      co_await give(command, name);
    }
  }
}

// A cordon that ends too soon does harm only if a guest then comes, so one always tries to.
Task<> push_guests_in() {
  Terminal terminal("balancer");
  terminal.interrupted_at = habits.shift_ends;
  for (; now() < habits.shift_ends; co_await sleep(500ms)) co_await try_a_closed_place(terminal);
}

void strike_the_coordinator_now_and_then() {
  world().after(world().between(0s, 30s), nullptr, [] {
    if (!domain_faults().are_striking) return;
    constexpr std::array kFaults{Fault::kKill, Fault::kPartition, Fault::kStop};
    if (Machine* machine = coordinator_machine()) {
      note("fault: the coordinator");
      inflict(*machine, kFaults[world().below(kFaults.size())]);
    }
    strike_the_coordinator_now_and_then();
  });
}

// Only such a loss leaves a domain to be settled, and the other faults seldom draw it.
void lose_a_destination_in_its_handover() {
  world().on_handover = [others = world().on_handover, has_struck = false](auto& uuid) mutable {
    others(uuid);
    const auto record = record_of_domain(uuid);
    if (!domain_faults().are_striking || !record || !record->has_uncommitted()) return;
    if (!world().one_in(3) || std::exchange(has_struck, true)) return;
    world().after(world().between(0us, 500us), nullptr, [&lost = machine_named(record->owner())] {
      inflict(lost, Fault::kPowerLoss, world().between(10s, 25s));
    });
  };
}

Task<> end_rolls_and_drains() {
  Terminal terminal(habits.names[0]);
  const api::RollList list = co_await list_rolls(terminal);
  for (const api::Roll& roll : list.rolls())
    co_await cancel_roll(terminal, roll, /*may_say_ended=*/true);
  for (;; co_await sleep(500ms)) {
    const api::Status now = co_await status(terminal);
    if (now.open_drains().empty() && std::ranges::all_of(now.hosts(), &api::HostStatus::live))
      co_return;
    for (const std::string& id : now.open_drains()) co_await cancel_drain(terminal, id);
  }
}

// One command of each administrator must be enough, unless its answer says to leave out --return.
Task<> give_up(std::string place, bool brings_back) {
  for (const std::string& name : habits.names) {
    Terminal terminal(name);
    auto error = co_await try_await(uncordon(terminal, place, brings_back));
    if (error && std::string_view(error->what()).find("leave out --return") != std::string::npos)
      error = co_await try_await(uncordon(terminal, place, /*brings_back=*/false));
    if (error) terminal.say("fails: {}", error->what());
  }
}

Task<> give_up_every_place() {
  for (const char* rack : kRacks) co_await give_up(rack, /*brings_back=*/world().one_in(2));
  for (const Machine& machine : world().machines) {
    if (!machine.rack.empty()) co_await give_up(machine.name, /*brings_back=*/false);
  }
  Terminal terminal(habits.names[0]);
  const api::Status now = co_await status(terminal);
  for (const api::HostStatus& host : now.hosts())
    require(!host.cordoned(), "a needless standstill: all have given {} up, and it stays cordoned",
            host.name());
}

Task<> roll_with_no_fault() {
  Terminal terminal(habits.names[1]);
  api::RollRequest request = draw_roll({"r1", "r2"});
  request.set_host_timeout_seconds(60);
  const api::Roll roll = co_await roll_racks(terminal, request);
  require(roll.state() == api::Roll::DONE, "no progress: {}", roll.stopped_because());
  note("a roll followed the faults");
}

}  // namespace

void run_administrator_workload(uint64_t seed) {
  world().random.seed(seed);
  build_cluster();
  audit_entries();
  world().run_for(world().between(0s, 3s));

  draw_habits();
  if (!world().one_in(3)) {
    begin_domain_faults();
    strike_the_coordinator_now_and_then();
    if (world().one_in(3)) lose_a_destination_in_its_handover();
  }
  if (world().damages_records)
    damage_records_now_and_then([] { return now() < habits.shift_ends; });
  for (const std::string& name : habits.names) run_at_desk([name] { return work(name); });
  run_at_desk(push_guests_in);
  world().run_for(kShift);

  stop_domain_faults();
  const auto is_quiet = [] {
    const auto stays_up = [](const char* rack) { return why_it_may_go_down(rack).empty(); };
    return domain_faults().in_force == 0 && commands_running == 0 && open_requests() == 0 &&
           the_store().damaged.empty() && std::ranges::all_of(kRacks, stays_up);
  };
  require(world().run_until(is_quiet, kMaxRecovery), "no progress: a command does not end");
  finish_at_desk(end_rolls_and_drains, "cancelling the rolls and drains");
  finish_at_desk(give_up_every_place, "giving up the places");
  await_calm(settle_as_advised);
  if (world().one_in(16)) finish_at_desk(roll_with_no_fault, "a roll with no fault");
}

}  // namespace gangway::sim
