#pragma once

#include "agent/domains/libvirt.h"
#include "ledger/client/client.h"

namespace gangway::agent {

// Answers a ShutDownDomain. The request may have been on its way for a
// long time, so the ledger has the last word.
Task<> press_power_button(Libvirt& libvirt, ledger::Client& ledger, proto::ShutDownDomain request);

}  // namespace gangway::agent
