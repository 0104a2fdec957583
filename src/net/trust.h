#pragma once

#include <optional>

#include "base/error.h"
#include "net/identity.h"

namespace gangway::net {

// Says why a certificate that has passed its handshake no longer counts. Every kind of connection
// asks this for as long as it is open, since TLS checks only once. Loop only.
inline std::optional<Error> refusal_of(Credentials& credentials, const Identity& holder) {
  if (credentials.is_revoked(holder))
    return Error(Error::kDenied, "{}'s certificate was revoked", holder.name);
  if (holder.expiry_unix_seconds < unix_ms() / 1000)
    return Error(Error::kDenied, "{}'s certificate has expired", holder.name);
  return std::nullopt;
}

}  // namespace gangway::net
