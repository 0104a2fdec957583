#pragma once

#include "agent/domains/domains.h"
#include "agent/guest_reconciler.h"

namespace gangway::agent {

// Keeps telling the rack's leader which guests have not been seen to run for some seconds, and why.
// The ledger says only that a guest may run. It asks nobody, so nothing that hangs can hold it up.
// `domains` is null on a host without libvirt. It never returns. Loop only.
Task<> report_standstills(rack::Member& member, const LocalGuests& guests,
                          const GuestReconciler& reconciler, const Domains* domains);

void list_running(const LocalGuests& guests, proto::LastWork::Running& into);

}  // namespace gangway::agent
