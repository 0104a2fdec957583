#pragma once

#include "rack/health/gauge.h"
#include "rack/member.h"
#include "vault/vault.h"

namespace gangway::agent {

// The gauges of this host's link, disk and cores. Both arguments must outlive them.
rack::Gauges make_gauges(rack::Member& member, const vault::Vault& vault);

}  // namespace gangway::agent
