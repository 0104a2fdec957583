#pragma once

#include <openssl/types.h>

#include "base/file.h"

namespace gangway::etcd {

// Returns, as PEM, the certificate in that file which has signed the file's first. Blocks. Throws
// Error::kInvalid if there is none, or if it is a root.
std::string issuer_in(const Path& chain);

// In these, `issuer` is PEM, and may be several versions of one certificate.
bool has_signed(const std::string& issuer, const std::string& certificate);
bool has_expired(const std::string& issuer);

int64_t expiry_of(const X509* certificate);  // in Unix seconds

// The certificates that the context shows, and its key, as PEM.
std::string chain_and_key_in(SSL_CTX* context);

}  // namespace gangway::etcd
