#pragma once

#include "base/error.h"

namespace gangway::net {

// What Network::dial() throws if the peer's certificate is on our list of revocations. A peer that
// refuses our own certificate gives an ordinary Error. Catch it directly: try_await() keeps only
// the Error.
struct PeerRevoked : Error {
  explicit PeerRevoked(const Error& error) : Error(error) {}
};

}  // namespace gangway::net
