#pragma once

#include "vault/vault.h"

namespace gangway::agent {

// Adds this host's name to the file of its names, and returns its other ones, the latest first.
// Throws Error::kInvalid if the name has changed while the vault has logs: the ledger lists a
// replica by its holder's name, and would take this one disk for two hosts. Blocks.
std::vector<std::string> note_name(const Path& file, const std::string& name,
                                   const vault::Vault& vault);

}  // namespace gangway::agent
