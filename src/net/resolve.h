#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/async.h"

namespace gangway::net {

// Like parse_address(), but it never blocks the loop. Other hosts choose addresses, and a name may
// take the resolver a minute. So each name is looked up in a thread of its own, and the names that
// one `peer` has chosen can hold only a few threads. Throws Error::kUnknown after `allowed`.
Task<asio::ip::tcp::endpoint> resolve(std::string address, std::string peer, Duration allowed);

}  // namespace gangway::net
