// What a host's vault gets from other hosts: its keys, and the peers of its logs.
#pragma once

#include "ledger/client/client.h"
#include "vault/image.h"
#include "vault/vault.h"

namespace gangway::replication {

using vault::Extent, vault::Frame, vault::Image, vault::Kind, vault::Location, vault::Log,
    vault::LogId, vault::Origin, vault::Patch, vault::Vault;

// Gives the vault the keys of this rack's logs of an open gang. After the first success it returns
// at once. Throws if the ledger does not answer, or the gang is over.
Task<> unlock(Vault& vault, ledger::Client& ledger, const std::string& gang);

// Makes the host at the other end a peer of the log, until the connection closes.
void add_peer(Log& log, const net::ConnectionPtr& connection);

}  // namespace gangway::replication
