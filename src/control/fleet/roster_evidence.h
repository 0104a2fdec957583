// What the hosts' records, lists and fencing say, for their rosters. See rosters.h. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control::roster {

// Whether the record or the list that has this guest is of a boot that has ended.
bool is_lost(const ClusterView& cluster, const proto::GuestRecord& guest);
// Those that the host runs by its list, given those that its roster has so far.
Domains active_domains(const ClusterView& cluster, const std::string& host, const Domains& before);
// Call it before the domains of the roster's boot are lost.
void note_end_of_boot(const Fencing& fencing, const std::string& host, proto::Roster& roster);
// The live hosts that have the domain's definition, by their lists.
Names hosts_that_define(const ClusterView& cluster, const std::string& uuid);
// The end of a text about a host's losses. It is empty unless the host has an earlier release,
// whose hook asks nobody before an autostart.
std::string warning_about(const ClusterView& cluster, const std::string& host);

}  // namespace gangway::control::roster
