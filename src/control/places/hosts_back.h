// Whether a rack's hosts are back from their maintenance. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "control/fleet/roll_call.h"
#include "ledger/rules/holds.h"

namespace gangway::control {

// Notes the hosts and control hosts that are to come back: all but those that are confirmed off
// already. A reboot that is due from an earlier run of the command stays so.
void note_boots(const ClusterView& cluster, const api::Roll& roll, api::Roll::Rack& rack);
bool has_new_boot(const Records& records, const api::Roll::Rack& rack);  // since then

// Asks those hosts whether a shutdown has been ordered, and notes that their boots must then end.
// It also notes who has not answered.
Task<RollCall> note_shutdowns(ClusterView& cluster, ledger::Boots& boots);

// Repeats that for those of these racks that a stopped or cancelled roll holds for a silent host.
// No client advances such a roll, so whoever needs the rack must ask.
Task<> ask_unheard_hosts_again(ClusterView& cluster, Names racks);

// Asks each of those hosts and its libvirt now, since one that has just lost power counts as live
// for some seconds. It notes their shutdowns too. Returns an empty text if all are back.
Task<std::string> why_hosts_are_not_back(ClusterView& cluster, ledger::Boots& boots);

}  // namespace gangway::control
