#pragma once

#include <openssl/types.h>

#include <memory>
#include <vector>

#include "base/file.h"

namespace gangway::net {

using RevocationLists = std::vector<std::shared_ptr<X509_CRL>>;

// Reads every list in a PEM file, which has two while one authority replaces another. The file is
// trusted as the configuration is, so no signature is checked. Blocks. Throws Error::kInvalid if
// there is no list, or if any is damaged.
RevocationLists read_revocation_lists(const Path& file);

}  // namespace gangway::net
