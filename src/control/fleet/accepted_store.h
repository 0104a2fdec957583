// What a store that is accepted in place of a later one must not take for granted. Loop only.
#pragma once

#include "control/fleet/cluster_view.h"
#include "proto/api.pb.h"

namespace gangway::control {

std::string store_name(uint64_t id);

// Lists the hosts that dispute the store. If none can tell a restored store, the coordinator does.
void add_disputes(const ClusterView& cluster, api::Status& status);

// After `store accept`, the hosts say which of their emulated guests the store has no true record
// of. This returns what such a guest waits for, or "". Nothing may raise its epoch meanwhile: the
// host that runs it would take the record for a newer one, and end the guest. `is_insisted`: an
// administrator vouches for the hosts that are silent or unknown.
std::string awaited_after_new_store(const ClusterView& cluster, const proto::GuestRecord& guest,
                                    bool is_insisted = false);
// Likewise for the hosts that were added after the backup, to which the guest may have gone.
std::string awaited_of_unknown_hosts(const ClusterView& cluster, const proto::GuestRecord& guest);

// Notes which hosts the lost store had. It goes by the latest mark of all acceptances, of any loss,
// which stays in kLatestMark. A host that this store lacks may stand in any rack. So kFormerStore
// stays until the two sets are the same. If the marks leave in doubt which set that is, it stays
// until it is stopped. A mark before kReachedByTwo leaves no doubt. kAcceptedAt has this store's
// own mark at the first acceptance for that loss or restore.
Task<> await_former_hosts(ClusterView& cluster);
uint64_t former_hosts(const ledger::Ledger& ledger);  // their digest, or 0 if no mark has one
Task<> stop_awaiting_former_hosts(ClusterView& cluster, Event event);
std::string why_former_hosts_are_awaited(const Records& records);  // or nothing

}  // namespace gangway::control
