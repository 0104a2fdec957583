#pragma once

#include "agent/domains/notes.h"
#include "ledger/client/client.h"
#include "ledger/rules/handover.h"

namespace gangway::agent {

// Gives up this host's domains in the ledger, and only then removes their guards. They go on
// running, and Gangway never starts them elsewhere. The host's daemon must not be running. One that
// it was only to start goes back to the host that has lost it. Throws if any domain still needs its
// guard. Loop only.
Task<> leave(ledger::Client& ledger, ledger::Self self, DomainNotes& notes);

}  // namespace gangway::agent
