#pragma once

#include "sim/fakes/libvirt.h"

namespace gangway::sim {

// Drains libvirt's domains while hosts fail, and while an administrator uses virsh on them.
void run_domain_workload(uint64_t seed);

// Its parts that other workloads use too.
void end_daemon(Machine& machine);
void lose_power(Machine& machine);
void try_to_start(const std::string& uuid, Domain& domain);
void await_calm(void (*meanwhile)() = nullptr);

}  // namespace gangway::sim
