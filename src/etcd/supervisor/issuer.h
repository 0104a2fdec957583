#pragma once

#include <openssl/types.h>

#include "base/file.h"

namespace gangway::etcd {

// Returns, as PEM, the certificate in that file which has signed the file's first. Blocks. Throws
// Error::kInvalid if there is none.
std::string issuer_in(const Path& chain);

// The certificates that the context shows, and its key, as PEM.
std::string chain_and_key_in(SSL_CTX* context);

}  // namespace gangway::etcd
