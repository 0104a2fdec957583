#pragma once

#include <random>
#include <vector>

#include "base/units.h"

namespace gangway::model {

// Virtual machines that run domains, and lose unequal shares of their cores to others. Their
// figures are fitted to a drain of 1,280 domains: see journal/full-size-schedule.md.
class UnevenHosts {
 public:
  struct Settings {
    double most_stolen = 0.44;  // of a host's cores; the mean is 0.3 times that
    double late_pauses = 0.05;  // about this share is late, at that default
  };
  // Hosts are numbered as in the Situation: destinations first.
  UnevenHosts(int destinations, int sources, Settings settings, std::mt19937_64& random);

  uint32_t cores(int host) const { return hosts_[host].cores; }
  double memory_rate(int host) const;  // the guest memory that its free cores get through
  double link(int host, Time now) const;
  // Of what one move achieves between sound hosts. Each of its steps waits for a stolen core.
  double speed_between(int source, int destination) const;
  Duration core_wait(int host) const;  // as its HealthMonitor would tell
  double chance_of_late_pause(int source, int destination) const;

  void note_use(int host, double share_of_free_cores, Duration length);

 private:
  struct Host {
    uint32_t cores = 0;
    double core_seconds_a_byte = 0;
    double stolen = 0;
    Duration stalls_from{};
    double use = 0;  // of its free cores, lately

    double free_cores() const;
  };

  const Settings settings_;
  std::vector<Host> hosts_;
};

}  // namespace gangway::model
