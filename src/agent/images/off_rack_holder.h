#pragma once

#include "dedup/sent_log.h"
#include "rack/member.h"
#include "vault/vault.h"

namespace gangway::agent {

// Answers the calls of proto/replica.proto, for as long as the loop runs.
void serve_off_rack_copies(vault::Vault& vault, rack::Member& member, dedup::SentLog& sent_log);

}  // namespace gangway::agent
