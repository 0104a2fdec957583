// What only a started QEMU shows. A host remembers for a while that its QEMU has refused a domain,
// and says so when it is asked about that domain's needs. So a drain does not try this host again,
// and the dry run names the cause. Any thread may call.
#pragma once

#include <string>

#include "base/error.h"

namespace gangway::libvirt {

// For an error of Prepare or Finish. Returns whether it was such a refusal,
// and not a fault that may pass. `mark` is the domain's, as in neighbours.h.
bool note_refusal(const std::string& mark, const Error& error);

// Before a device state is loaded. A QEMU that cannot load it closes the stream as if it had, and
// ends a moment later, or from QEMU 9.1 on fails in Finish. So only its log tells.
void watch_loading(const std::string& mark, const std::string& name);

std::string why_refused_lately(const std::string& mark);  // as Needs::why_unmet()

}  // namespace gangway::libvirt
