// Plays scenario files through the real placement and scheduler, on a model of finite hosts. It
// compares policies in seconds, without a quiet machine. See journal/scheduler.md, and
// journal/full-size-schedule.md for domains.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "model.h"

int main(int argc, char** argv) try {
  using namespace gangway::model;
  std::vector<std::string> files;
  Machines machines;
  UnevenHosts::Settings uneven;
  bool has_domains = false;
  double host_speed = 240e6;
  int seeds = 3;
  double at_most = 1e9;
  CLI::App app("Plays drains on a model of finite hosts. Rates are bytes a second.");
  app.option_defaults()->always_capture_default();
  app.add_option("SCENARIO", files)->required();
  app.add_option("--seeds", seeds, "Each figure is the mean of this many");
  app.add_option("--link", machines.link, "Of each host, each way");
  app.add_option("--host-memory", machines.host_memory, "What a host's cores get through");
  app.add_option("--move-wire", machines.move_wire, "What one move can send");
  app.add_option("--move-memory", machines.move_memory, "What one move gets through");
  app.add_option("--slow-host", machines.slow_host, "The share that one host in 16 achieves");
  app.add_option("--host-speed", host_speed, "What hosts tell the coordinator of themselves");
  app.add_flag("--domains", has_domains, "The guests are domains, on hosts with stolen cores");
  app.add_option("--most-stolen", uneven.most_stolen, "Of such a host's cores");
  app.add_option("--late-pauses", uneven.late_pauses, "The share of domains' pauses");
  app.add_option("--at-most", at_most, "Fail if a drain takes more than this times its floor");
  CLI11_PARSE(app, argc, argv);
  if (has_domains) machines.uneven = uneven;

  int status = 0;
  for (const std::string& file : files) {
    double took = 0, planned = 0, moves = 0, most_sources = 0, half = 0, late = 0, left = 0,
           floor = 0;
    for (int seed = 1; seed <= seeds; ++seed) {
      const Scenario scenario = read_scenario(file, seed, host_speed);
      const Outcome outcome = play(scenario, machines, seed);
      took += outcome.seconds / scenario.floor_seconds / seeds;
      planned += outcome.planned_seconds / scenario.floor_seconds / seeds;
      moves += outcome.mean_moves / seeds;
      const std::vector<double>& done = outcome.sources_done;
      most_sources += done[(done.size() * 9 - 1) / 10] / scenario.floor_seconds / seeds;
      half += done[done.size() / 2] / scenario.floor_seconds / seeds;
      late += 1.0 * outcome.late_pauses / seeds;
      left += 1.0 * outcome.left_behind / seeds;
      floor += scenario.floor_seconds / seeds;
    }
    fmt::print("{}: {:.3f} times the floor, {:.3f} planned, {:.0f} moves at once\n", file, took,
               planned, moves);
    if (has_domains) {
      fmt::print(
          "  the floor {:.0f} s, half of the sources {:.3f}, 90% {:.3f}, {:.0f} late pauses, "
          "{:.1f} left behind\n",
          floor, half, most_sources, late, left);
    }
    if (took > at_most) status = 1;
  }
  return status;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
