// What a roll's commands and checks do to the machines of a rack.
#pragma once

#include "proto/roll.pb.h"
#include "sim/world.h"

namespace gangway::sim {

// How a command or a check ends.
struct Work {
  Time ends;
  std::string failure;
};

// These two keep to the word that the roll's options give: without `await_reboot` they order only
// reboots that systemd shows, and with `no_reboot` none. A command outlives its client.
Work start_command(const std::string& rack, const api::RollRequest& options,
                   uint64_t odds_of_failure);
Work start_check(const std::string& rack, const api::RollRequest& options,
                 uint64_t odds_of_failure);

// What an administrator can make sure of.
bool command_runs_in(const std::string& rack);
std::string why_it_may_go_down(const std::string& rack);  // a command, or a reboot; or empty

// No command reboots these, since the cluster may have forgotten them.
std::set<std::string>& spared_hosts();

}  // namespace gangway::sim
