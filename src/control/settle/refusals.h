#pragma once

#include "control/settle/facts.h"

namespace gangway::control {

// Says why `gangway vm settle` is refused, and what helps. Loop only.
Error error_of(const Refusal& refusal, const ClusterView& cluster, const Settlement& settlement);

}  // namespace gangway::control
