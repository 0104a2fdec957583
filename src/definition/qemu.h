#pragma once

#include "proto/ledger.pb.h"

namespace gangway::definition {

// Fills in what a new definition leaves out. The choices are kept in its record, so that no later
// version or other host can make different ones.
void add_qemu_defaults(proto::GuestDefinition& definition);

// Throws Error::kInvalid, with the reason, unless the guest could be started and then moved safely.
// It looks at the definition alone, so any host may call it.
void check_qemu(const proto::GuestDefinition& definition);

}  // namespace gangway::definition
