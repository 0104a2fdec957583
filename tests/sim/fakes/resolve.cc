// In place of net/resolve.cc. Only the client of OpenStack uses it, and no simulated fleet has
// Nova.
#include "net/resolve.h"

namespace gangway::net {

Task<asio::ip::tcp::endpoint> resolve(std::string address, std::string /*peer*/,
                                      Duration /*allowed*/) {
  throw Error(Error::kInvalid, "the simulator has no {}", address);
}

}  // namespace gangway::net
