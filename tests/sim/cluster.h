// Starts and ends the shipping daemons on the world's machines, and gives them orders.
#pragma once

#include "control/requests/cluster_api.h"
#include "control/requests/drain_api.h"
#include "control/requests/guest_api.h"
#include "sim/world.h"

namespace gangway::sim {

constexpr uint64_t kHostMemory = 64 * kMiB;

void add_machine(std::string name, std::string rack);
void start_daemon(Machine& machine, uint64_t default_cap);
void kill_daemon(Machine& machine);
void cut_power(Machine& machine);
void restore_power(Machine& machine);

Machine* coordinator_machine();  // as the store has it; null if there is none

// As an administrator's client does: gives the order to whoever coordinates, again and again, until
// one has carried it out, and then sets the flag.
using Order = std::function<Task<>(control::Coordinator&)>;
std::shared_ptr<const bool> give_order(Order order);
// Once, of the coordinator that the real store names. Returns its daemon, or null if none was
// asked.
const Process* ask_the_coordinator(const Order& order);
// Once, and whether or not they are right.
void ask_all_who_think_they_lead(const Order& order);

}  // namespace gangway::sim
