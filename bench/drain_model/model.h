#pragma once

#include <optional>

#include "scenario.h"
#include "uneven_hosts.h"

namespace gangway::model {

// What hosts can do. Rates are bytes a second.
struct Machines {
  double link = 350e6;         // of a host, each way, shared with mirroring and fetches
  double host_memory = 1.5e9;  // the guest memory that a host's cores get through
  double move_wire = 200e6;    // what one move can put on the uplink
  double move_memory = 700e6;
  double slow_host = 1;  // the share of those that one host in 16 achieves
  // If set, the guests are domains, and these hosts replace `link`, `host_memory` and `slow_host`.
  std::optional<UnevenHosts::Settings> uneven;
};

struct Outcome {
  double seconds = 0;
  double planned_seconds = 0;
  double mean_moves = 0;             // open at once, over all racks
  std::vector<double> sources_done;  // seconds, in order
  int late_pauses = 0, left_behind = 0;
};

// Plays a drain through the real placement, scheduler and budgets, on hosts that are finite. Pages
// are a fluid, and time is virtual, so the same arguments give the same outcome.
Outcome play(const Scenario& scenario, const Machines& machines, uint64_t seed);

}  // namespace gangway::model
