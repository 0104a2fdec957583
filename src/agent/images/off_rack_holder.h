#pragma once

#include "rack/member.h"
#include "vault/vault.h"

namespace gangway::agent {

// Answers the calls of proto/replica.proto, for as long as the loop runs.
void serve_off_rack_copies(vault::Vault& vault, rack::Member& member);

}  // namespace gangway::agent
