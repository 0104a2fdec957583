// The faults of the workloads that have domains. Each is undone after a while.
#pragma once

#include "sim/world.h"

namespace gangway::sim {

constexpr uint64_t kDomainCap = 20'000'000;  // the default cap of every daemon that these restart

enum class Fault { kKill, kPowerLoss, kPartition, kNoLibvirtd, kStop };

struct DomainFaults {
  bool are_striking = false;
  int in_force = 0;
  bool have_struck = false;  // slow messages and disks count too
};
DomainFaults& domain_faults();

// Strikes at random moments, and in handovers, until stop_domain_faults().
void begin_domain_faults();
void stop_domain_faults();  // those in force run their course

void inflict(Machine& machine, Fault fault);  // nothing happens to a machine that is off
void inflict(Machine& machine, Fault fault, Duration length);

// These do not undo themselves.
void end_daemon(Machine& machine);
void lose_power(Machine& machine);
void switch_on(Machine& machine);

}  // namespace gangway::sim
