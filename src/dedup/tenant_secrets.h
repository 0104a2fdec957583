// The fingerprints of an isolated tenant's pages have a secret of their own. Every host of a rack
// sees fingerprints and knows the gang's secret, so it could otherwise test its guesses at those
// pages. The ledger tells the secret only to hosts that have, or are to get, a guest of the tenant.
#pragma once

#include "ledger/client/permissions.h"
#include "page/digest.h"

namespace gangway::dedup {

// An open gang's terms, with that dedup domain's secret if it has one. Throws Error::kDenied if the
// ledger does not tell it to this host, and otherwise as Permissions::get() does.
Task<proto::Gang> terms_for(ledger::Permissions& permissions, std::string gang,
                            std::string dedup_domain);

// Throws Error::kDenied if the terms lack the secret.
page::Fingerprinter fingerprinter_of(const proto::Gang& terms, std::string_view dedup_domain,
                                     uint32_t attempt = 0);
// The one that has this seed. Nothing if the terms lack its secret.
std::optional<page::Fingerprinter> find_fingerprinter(const proto::Gang& terms, uint64_t seed);

}  // namespace gangway::dedup
