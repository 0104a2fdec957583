#include "sim/maintenance.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/lists.h"
#include "sim/domain_faults.h"

namespace gangway::sim {
namespace {

struct Reboot {
  Machine* machine;
  int boot;  // a loss of power ends the order too

  bool is_due() const { return machine->powered && machine->boots == boot; }
};

auto& reboots = *new std::vector<Reboot>;
auto& command_ends = *new std::map<std::string, Time>;  // by rack

void order_reboots(const std::string& rack, Duration latest, bool is_shown) {
  for (Machine& machine : world().machines) {
    if (machine.rack != rack || !machine.powered) continue;
    if (spared_hosts().contains(machine.name)) continue;
    const Duration delay = world().between(latest / 2, latest);
    spdlog::info("{} is to reboot in {}, which {}", machine.name, format_duration(delay),
                 is_shown ? "systemd shows" : "nothing shows");
    if (is_shown) {
      const Path folder = machine.system_root() / "run/systemd/shutdown";
      create_directories(folder);
      std::ofstream(folder / "scheduled") << "MODE=reboot\n";
    }
    world().after(delay, nullptr, [reboot = reboots.emplace_back(&machine, machine.boots)] {
      if (reboot.is_due()) inflict(*reboot.machine, Fault::kPowerLoss, world().between(10ms, 2s));
    });
  }
}

Work draw_work(uint64_t odds_of_failure) {
  return {now() + world().between(0s, world().one_in(2) ? 200ms : 3s),
          world().one_in(odds_of_failure) ? "exited with status 1" : ""};
}

}  // namespace

std::set<std::string>& spared_hosts() {
  static auto* hosts = new std::set<std::string>;
  return *hosts;
}

Work start_command(const std::string& rack, const api::RollRequest& options,
                   uint64_t odds_of_failure) {
  const std::string why = why_it_may_go_down(rack);
  require(why.empty(), "promise 4: {} is given another command, while {}", rack, why);
  const Work work = draw_work(odds_of_failure);
  command_ends[rack] = work.ends;
  const bool fails_first = !work.failure.empty() && world().one_in(2);
  if (fails_first || has(options.no_reboot(), rack)) return work;
  if (!options.await_reboot() && !world().one_in(3)) return work;
  const bool is_shown = !options.await_reboot() || world().one_in(4);
  const bool is_late = world().one_in(2);
  if (is_late) note(is_shown ? "a command scheduled a reboot" : "a command queued a reboot");
  order_reboots(rack, is_late ? world().between(4s, 12s) : work.ends - now(), is_shown);
  return work;
}

Work start_check(const std::string& rack, const api::RollRequest& options,
                 uint64_t odds_of_failure) {
  if (!has(options.no_reboot(), rack) && world().one_in(2 * odds_of_failure)) {
    note("a check scheduled a reboot");
    order_reboots(rack, world().between(4s, 12s), /*is_shown=*/true);
  }
  return draw_work(odds_of_failure);
}

bool command_runs_in(const std::string& rack) {
  return command_ends.contains(rack) && now() < command_ends.at(rack);
}

std::string why_it_may_go_down(const std::string& rack) {
  if (command_runs_in(rack)) return "a roll's command runs there";
  for (const Reboot& reboot : reboots) {
    if (reboot.machine->rack == rack && reboot.is_due())
      return reboot.machine->name + " is yet to reboot";
  }
  return "";
}

}  // namespace gangway::sim
